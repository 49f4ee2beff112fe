# Example alerts. Adjust the thresholds to the latency that the application needs.
groups:
  - name: pullwire
    rules:
      - alert: PullwireSenderLate
        expr: pullwire_receiver_peer_oldest_unconfirmed_seconds > 30
        for: 2m
        labels: {severity: page}
        annotations:
          summary: "{{ $labels.peer }} is {{ $value | humanizeDuration }} behind"
          description: "`pullwire top {{ $labels.instance }}` shows what limits it."
      - alert: PullwireGatewayBacklog
        expr: pullwire_sender_peer_oldest_unconfirmed_seconds > 30
        for: 2m
        labels: {severity: page}
        annotations:
          summary: "{{ $labels.instance }} has unconfirmed messages for {{ $labels.peer }}"
      # It needs series for every sender. A larger fleet uses the metrics of `pullwire fleet`.
      - alert: PullwireSenderGone
        expr: >
          max by (job, peer) (max_over_time(pullwire_receiver_peer_connected[6h])) == 1
          unless max by (job, peer) (pullwire_receiver_peer_connected) == 1
          unless on (job) max_over_time(pullwire_receiver_unlisted_peers[6h]) > 0
        for: 5m
        labels: {severity: page}
        annotations:
          summary: "{{ $labels.peer }} is connected to no receiver"
      - alert: PullwireReceiverGone
        expr: pullwire_sender_peer_connected == 0
        for: 5m
        labels: {severity: ticket}
        annotations:
          summary: "{{ $labels.instance }} is not connected to {{ $labels.peer }}"
      - alert: PullwirePathDown
        expr: pullwire_sender_path_usable == 0
        for: 10m
        labels: {severity: ticket}
        annotations:
          summary: "Path {{ $labels.path }} to {{ $labels.peer }} is down"
      - alert: PullwireApplicationSlow
        expr: >
          pullwire_receiver_unconsumed_bytes / pullwire_receiver_memory_budget_bytes > 0.9
          or max without (peer) (
            pullwire_receiver_peer_oldest_unconfirmed_seconds > 5
            and ignoring (limiter) pullwire_receiver_peer_limiter{limiter="application"})
        for: 5m
        labels: {severity: ticket}
        annotations:
          summary: "The application of {{ $labels.instance }} does not keep up"
      - alert: PullwireSocketDrops
        expr: rate(pullwire_receiver_socket_drops_total[5m]) > 1
        for: 10m
        labels: {severity: ticket}
        annotations:
          summary: "{{ $labels.instance }} overflows its socket buffers; run `pullwire doctor`"
      - alert: PullwireHandshakesFailing
        expr: rate(pullwire_receiver_failed_handshakes_total[5m]) > 0.05
        for: 10m
        labels: {severity: ticket}
        annotations:
          summary: "Handshakes fail at {{ $labels.instance }}; its log names the cause"
      - alert: PullwireMessagesRejected
        expr: increase(pullwire_receiver_rejected_messages_total[10m]) > 0
        labels: {severity: ticket}
        annotations:
          summary: "{{ $labels.instance }} rejects messages"
      - alert: PullwireCertificateExpiring
        expr: >
          (pullwire_sender_certificate_expiry_timestamp_seconds
          or pullwire_receiver_certificate_expiry_timestamp_seconds) - time() < 30 * 86400
        labels: {severity: ticket}
        annotations:
          summary: "The certificate chain of {{ $labels.instance }} expires within 30 days"
      - alert: PullwireStorageFailing
        expr: pullwire_sender_storage_failing == 1 or pullwire_receiver_storage_failing == 1
        for: 2m
        labels: {severity: page}
        annotations:
          summary: "{{ $labels.instance }} cannot use its disk or database"
      - alert: PullwireStorageFaults
        expr: >
          increase(pullwire_sender_storage_faults_total[1h]) > 0
          or increase(pullwire_receiver_storage_faults_total[1h]) > 0
        labels: {severity: ticket}
        annotations:
          summary: "{{ $labels.instance }} had a storage fault; its log names the cause"
      - alert: PullwireLossReportUnacknowledged
        expr: pullwire_receiver_unacknowledged_reports > 0
        for: 5m
        labels: {severity: page}
        annotations:
          summary: "{{ $labels.instance }} waits for the acknowledgement of a loss report"
      - alert: PullwireIngressRuleMissing
        expr: increase(pullwire_receiver_ingress_rule_failures_total[1h]) > 0
        labels: {severity: ticket}
        annotations:
          summary: "{{ $labels.instance }} declares an ingress rule that its link does not apply"
      - alert: PullwireMessageKeepsFailing
        expr: increase(pullwire_receiver_failing_deliveries_total[1h]) > 0
        labels: {severity: ticket}
        annotations:
          summary: "A message keeps failing at {{ $labels.instance }}; its log names the sender"
