# For `promtool test rules`.
rule_files: [../../tools/prometheus/alerts.yml]
tests:
  - interval: 1m
    input_series:
      - series: 'pullwire_receiver_peer_oldest_unconfirmed_seconds{instance="agg", peer="gw"}'
        values: 0 40 0 60+60x4 0
      - series: 'pullwire_sender_peer_oldest_unconfirmed_seconds{instance="gw", peer="agg"}'
        values: 0 40 0 60+60x4 0
    alert_rule_test:
      - {alertname: PullwireSenderLate, eval_time: 4m, exp_alerts: []}
      - {alertname: PullwireSenderLate, eval_time: 8m, exp_alerts: []}
      - alertname: PullwireSenderLate
        eval_time: 5m
        exp_alerts:
          - exp_labels: {instance: agg, peer: gw, severity: page}
            exp_annotations:
              summary: "gw is 3m 0s behind"
              description: "`pullwire top agg` shows what limits it."
      - {alertname: PullwireGatewayBacklog, eval_time: 4m, exp_alerts: []}
      - {alertname: PullwireGatewayBacklog, eval_time: 8m, exp_alerts: []}
      - alertname: PullwireGatewayBacklog
        eval_time: 5m
        exp_alerts:
          - exp_labels: {instance: gw, peer: agg, severity: page}
            exp_annotations: {summary: "gw has unconfirmed messages for agg"}
  - interval: 1m
    input_series:
      # "moved" goes on at another member, and "gone" at none.
      - series: 'pullwire_receiver_peer_connected{job="pw", instance="agg1", peer="moved"}'
        values: 1 1 0 stale
      - series: 'pullwire_receiver_peer_connected{job="pw", instance="agg2", peer="moved"}'
        values: _ _ 1+0x10
      - series: 'pullwire_receiver_peer_connected{job="pw", instance="agg1", peer="gone"}'
        values: 1 1 0 stale
      # In another job, a sender has moved to a member that does not list it.
      - series: 'pullwire_receiver_peer_connected{job="large", instance="agg1", peer="moved"}'
        values: 1 1 0 stale
      - series: 'pullwire_receiver_unlisted_peers{job="large", instance="agg2"}'
        values: 0 0 1+0x10
      - series: 'pullwire_sender_peer_connected{instance="moved", peer="agg1"}'
        values: 1 1 0+0x7 1
    alert_rule_test:
      - {alertname: PullwireSenderGone, eval_time: 6m, exp_alerts: []}
      - alertname: PullwireSenderGone
        eval_time: 8m
        exp_alerts:
          - exp_labels: {job: pw, peer: gone, severity: page}
            exp_annotations: {summary: "gone is connected to no receiver"}
      - {alertname: PullwireReceiverGone, eval_time: 6m, exp_alerts: []}
      - {alertname: PullwireReceiverGone, eval_time: 10m, exp_alerts: []}
      - alertname: PullwireReceiverGone
        eval_time: 8m
        exp_alerts:
          - exp_labels: {instance: moved, peer: agg1, severity: ticket}
            exp_annotations: {summary: "moved is not connected to agg1"}
  - interval: 1m
    input_series:
      - series: 'pullwire_sender_certificate_expiry_timestamp_seconds{instance="host"}'
        values: 2592600+0x20 9000000+0x9  # 30 days and 10 minutes, then renewed
    alert_rule_test:
      - {alertname: PullwireCertificateExpiring, eval_time: 9m, exp_alerts: []}
      - {alertname: PullwireCertificateExpiring, eval_time: 25m, exp_alerts: []}
      - alertname: PullwireCertificateExpiring
        eval_time: 15m
        exp_alerts:
          - exp_labels: {instance: host, severity: ticket}
            exp_annotations: {summary: "The certificate chain of host expires within 30 days"}
  - interval: 1m
    input_series:
      - series: 'pullwire_sender_storage_failing{instance="host"}'
        values: 0 1 0 1 1 1 1 0
    alert_rule_test:
      - {alertname: PullwireStorageFailing, eval_time: 1m, exp_alerts: []}
      - {alertname: PullwireStorageFailing, eval_time: 7m, exp_alerts: []}
      - alertname: PullwireStorageFailing
        eval_time: 6m
        exp_alerts:
          - exp_labels: {instance: host, severity: page}
            exp_annotations: {summary: "host cannot use its disk or database"}
  - interval: 1m
    input_series:
      - series: 'pullwire_sender_storage_faults_total{instance="host"}'
        values: 0+0x4 1+0x70
    alert_rule_test:
      - {alertname: PullwireStorageFaults, eval_time: 4m, exp_alerts: []}
      - {alertname: PullwireStorageFaults, eval_time: 70m, exp_alerts: []}
      - alertname: PullwireStorageFaults
        eval_time: 6m
        exp_alerts:
          - exp_labels: {instance: host, severity: ticket}
            exp_annotations: {summary: "host had a storage fault; its log names the cause"}
  - interval: 1m
    input_series:
      - series: 'pullwire_receiver_certificate_expiry_timestamp_seconds{instance="host"}'
        values: 2592600+0x20 9000000+0x9  # 30 days and 10 minutes, then renewed
    alert_rule_test:
      - {alertname: PullwireCertificateExpiring, eval_time: 9m, exp_alerts: []}
      - {alertname: PullwireCertificateExpiring, eval_time: 25m, exp_alerts: []}
      - alertname: PullwireCertificateExpiring
        eval_time: 15m
        exp_alerts:
          - exp_labels: {instance: host, severity: ticket}
            exp_annotations: {summary: "The certificate chain of host expires within 30 days"}
  - interval: 1m
    input_series:
      - series: 'pullwire_receiver_storage_failing{instance="host"}'
        values: 0 1 0 1 1 1 1 0
    alert_rule_test:
      - {alertname: PullwireStorageFailing, eval_time: 1m, exp_alerts: []}
      - {alertname: PullwireStorageFailing, eval_time: 7m, exp_alerts: []}
      - alertname: PullwireStorageFailing
        eval_time: 6m
        exp_alerts:
          - exp_labels: {instance: host, severity: page}
            exp_annotations: {summary: "host cannot use its disk or database"}
  - interval: 1m
    input_series:
      - series: 'pullwire_receiver_storage_faults_total{instance="host"}'
        values: 0+0x4 1+0x70
    alert_rule_test:
      - {alertname: PullwireStorageFaults, eval_time: 4m, exp_alerts: []}
      - {alertname: PullwireStorageFaults, eval_time: 70m, exp_alerts: []}
      - alertname: PullwireStorageFaults
        eval_time: 6m
        exp_alerts:
          - exp_labels: {instance: host, severity: ticket}
            exp_annotations: {summary: "host had a storage fault; its log names the cause"}
  - interval: 1m
    input_series:
      - series: 'pullwire_receiver_unacknowledged_reports{instance="host"}'
        values: 0 1 0 1+0x7 0
    alert_rule_test:
      - {alertname: PullwireLossReportUnacknowledged, eval_time: 2m, exp_alerts: []}
      - {alertname: PullwireLossReportUnacknowledged, eval_time: 11m, exp_alerts: []}
      - alertname: PullwireLossReportUnacknowledged
        eval_time: 9m
        exp_alerts:
          - exp_labels: {instance: host, severity: page}
            exp_annotations: {summary: "host waits for the acknowledgement of a loss report"}
  - interval: 1m
    input_series:
      - series: 'pullwire_receiver_failing_deliveries_total{instance="host"}'
        values: 0+0x4 1+0x70
    alert_rule_test:
      - {alertname: PullwireMessageKeepsFailing, eval_time: 4m, exp_alerts: []}
      - {alertname: PullwireMessageKeepsFailing, eval_time: 70m, exp_alerts: []}
      - alertname: PullwireMessageKeepsFailing
        eval_time: 6m
        exp_alerts:
          - exp_labels: {instance: host, severity: ticket}
            exp_annotations: {summary: "A message keeps failing at host; its log names the sender"}
  - interval: 1m
    input_series:
      - series: 'pullwire_receiver_peer_limiter{instance="host", peer="gw", limiter="application"}'
        values: 1+0x20
      - series: 'pullwire_receiver_peer_oldest_unconfirmed_seconds{instance="host", peer="gw"}'
        values: 0.1+0x9 20+0x10
    alert_rule_test:
      - {alertname: PullwireApplicationSlow, eval_time: 9m, exp_alerts: []}
      - alertname: PullwireApplicationSlow
        eval_time: 16m
        exp_alerts:
          - exp_labels: {instance: host, severity: ticket}
            exp_annotations: {summary: "The application of host does not keep up"}
