# Example alerts for `pullwire fleet --metrics`. Adjust the thresholds to the application.
groups:
  - name: pullwire-fleet
    rules:
      - alert: PullwireGatewayBehind
        expr: pullwire_fleet_gateway_lag_seconds > 120 and pullwire_fleet_gateway_online == 1
        for: 5m
        labels: {severity: page}
        annotations:
          summary: "{{ $labels.gateway }} is {{ $value | humanizeDuration }} behind"
      - alert: PullwireGatewayOffline
        expr: pullwire_fleet_gateway_online == 0
        for: 10m
        labels: {severity: ticket}
        annotations:
          summary: "{{ $labels.gateway }} is offline"
          description: "If it is closed for good, run `pullwire fleet --forget {{ $labels.gateway }}`."
      - alert: PullwireFleetOffline
        expr: pullwire_fleet_offline_gateways > 0.05 * pullwire_fleet_gateways
        for: 5m
        labels: {severity: page}
        annotations:
          summary: "{{ $value }} gateways are offline, over 5% of the fleet"
      - alert: PullwireGatewayCertificateExpiring
        expr: pullwire_fleet_gateway_certificate_expiry_timestamp_seconds - time() < 30 * 86400
        labels: {severity: ticket}
        annotations:
          summary: "The certificate chain of {{ $labels.gateway }} expires within 30 days"
      - alert: PullwireMemberSilent
        expr: >
          time() - pullwire_fleet_member_report_timestamp_seconds > 60
          and pullwire_fleet_member_weight > 0
        for: 5m
        labels: {severity: page}
        annotations:
          summary: "{{ $labels.member }} of group {{ $labels.group }} does not report"
      - alert: PullwireFleetUnreadable
        expr: pullwire_fleet_store_readable == 0
        for: 5m
        labels: {severity: ticket}
        annotations:
          summary: "{{ $labels.instance }} cannot read the state of the fleet"
