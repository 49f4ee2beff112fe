# For `promtool test rules`.
rule_files: [../../tools/prometheus/fleet-alerts.yml]
tests:
  - interval: 1m
    input_series:
      - {series: 'pullwire_fleet_gateway_lag_seconds{gateway="slow"}', values: 0 180+0x15}
      - {series: 'pullwire_fleet_gateway_online{gateway="slow"}', values: 1+0x16}
      - {series: 'pullwire_fleet_gateway_lag_seconds{gateway="gone"}', values: 0 180+60x15}
      - {series: 'pullwire_fleet_gateway_online{gateway="gone"}', values: 1 0+0x15}
      - {series: pullwire_fleet_gateways, values: 100+0x16}
      - {series: pullwire_fleet_offline_gateways, values: 5+0x7 6+0x8}
      - series: 'pullwire_fleet_gateway_certificate_expiry_timestamp_seconds{gateway="slow"}'
        values: 2592300+0x16
      - {series: 'pullwire_fleet_member_weight{group="g", member="dead"}', values: 1+0x16}
      - {series: 'pullwire_fleet_member_weight{group="g", member="retired"}', values: 0+0x16}
      - series: 'pullwire_fleet_member_report_timestamp_seconds{group="g", member="dead"}'
        values: 0+0x16
      - series: 'pullwire_fleet_member_report_timestamp_seconds{group="g", member="retired"}'
        values: 0+0x16
      - {series: 'pullwire_fleet_store_readable{instance="ops"}', values: 1 0 1 0+0x13}
    alert_rule_test:
      - {alertname: PullwireGatewayBehind, eval_time: 5m, exp_alerts: []}
      - alertname: PullwireGatewayBehind
        eval_time: 15m
        exp_alerts:
          - exp_labels: {gateway: slow, severity: page}
            exp_annotations: {summary: "slow is 3m 0s behind"}
      - {alertname: PullwireGatewayOffline, eval_time: 10m, exp_alerts: []}
      - alertname: PullwireGatewayOffline
        eval_time: 15m
        exp_alerts:
          - exp_labels: {gateway: gone, severity: ticket}
            exp_annotations:
              summary: "gone is offline"
              description: "If it is closed for good, run `pullwire fleet --forget gone`."
      - {alertname: PullwireFleetOffline, eval_time: 7m, exp_alerts: []}
      - alertname: PullwireFleetOffline
        eval_time: 15m
        exp_alerts:
          - exp_labels: {severity: page}
            exp_annotations: {summary: "6 gateways are offline, over 5% of the fleet"}
      - {alertname: PullwireGatewayCertificateExpiring, eval_time: 4m, exp_alerts: []}
      - alertname: PullwireGatewayCertificateExpiring
        eval_time: 6m
        exp_alerts:
          - exp_labels: {gateway: slow, severity: ticket}
            exp_annotations: {summary: "The certificate chain of slow expires within 30 days"}
      - alertname: PullwireMemberSilent
        eval_time: 15m
        exp_alerts:
          - exp_labels: {group: g, member: dead, severity: page}
            exp_annotations: {summary: "dead of group g does not report"}
      - {alertname: PullwireFleetUnreadable, eval_time: 7m, exp_alerts: []}
      - alertname: PullwireFleetUnreadable
        eval_time: 15m
        exp_alerts:
          - exp_labels: {instance: ops, severity: ticket}
            exp_annotations: {summary: "ops cannot read the state of the fleet"}
