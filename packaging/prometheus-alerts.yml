# Alert rules for one network. docs/operations.md has the scrape configuration.
groups:
  - name: peerquery-member
    rules:
      - alert: PeerqueryPeerDown
        expr: up{job=~"peerquery.*"} == 0
        for: 2m
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.instance }} does not answer. Start the peer, or read its log."
      - alert: PeerqueryPeerNotReady
        expr: peerquery_ready == 0
        for: 5m
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.instance }} is not ready. 'peerquery status' names the cause."
      - alert: PeerqueryPublishFailing
        expr: peerquery_publish_failing > 0
        for: 15m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} cannot publish, so withdrawn records stay visible. 'peerquery status' names the cause."
      - alert: PeerqueryOwnMappingNeedsRepair
        expr: peerquery_mappings_broken + peerquery_mappings_suspended + peerquery_mappings_suspected > 0
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "A mapping into {{ $labels.instance }} is broken, suspended or suspected. 'peerquery status' names it."
  # Only voters export these metrics.
  - name: peerquery-network
    rules:
      - alert: PeerqueryNoVoterMajority
        expr: >-
          2 * max(peerquery_network_role_live{role="voter"}) <= min(peerquery_network_role_holders{role="voter"})
          or absent(peerquery_network_role_live{role="voter"})
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: "No majority of the voters is live, so all queries fail. 'peerquery network status' names those to start."
      - alert: PeerqueryTooFewRoleHolders
        expr: max by (role) (peerquery_network_role_live) < max by (role) (peerquery_network_role_minimum)
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "Live {{ $labels.role }}s: {{ $value }}. Start the others, or approve more volunteers."
      - alert: PeerqueryMemberDown
        expr: max by (member, contact) (peerquery_network_member_up) == 0
        for: 15m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.member }} is down. Contact: {{ $labels.contact }}"
      - alert: PeerqueryMappingBroken
        expr: max by (mapping, member, contact) (peerquery_network_mapping_broken) > 0
        for: 15m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.mapping }} of {{ $labels.member }} no longer fits the layouts. Contact: {{ $labels.contact }}"
