# Alerts for Granary Ledger, each with a runbook. alerts-test.yml tests them.
#
# Every node asks the others how they are, and knows each layer's thresholds from genesis. So these rules hold for any size
# of network, and whether you scrape one node or all. The best view counts: one node that is cut off sees a ruin.

groups:
  - name: granary
    rules:
      # How many more nodes a layer can lose and still work. At 31/60/13 it needs 21, 40 and 9.
      - record: granary:nodes_to_spare
        expr: max by (job, layer) (granary_layer_working_nodes - granary_layer_quorum_nodes)

      # How many more faults, lies included, it is built to survive. At 31/60/13 that starts at 10, 20 and 4.
      - record: granary:faults_to_spare
        expr: max by (job, layer) (granary_layer_tolerated_faults - (granary_layer_nodes - granary_layer_ready_nodes))

      # These two may be above zero when first scraped, which increase() would miss. So their alerts compare by hand.
      - record: granary:data_losses
        expr: |
          granary_disk_damages_total + (granary_disk_losses_total or 0 * granary_disk_damages_total)
          + (granary_packs_damaged_total or sum without (event) (granary_history_files_total{event="damaged"}) or 0 * granary_disk_damages_total)

      - record: granary:node_blames
        expr: sum by (job, peer, fault) (granary_blames_total{peer!~"member:.*"})

      - alert: GranaryLayerStopped
        expr: granary:nodes_to_spare < 0
        for: 15s
        labels: {severity: page}
        annotations:
          summary: "The {{ $labels.layer }} layer has stopped: too few of its nodes work."
          runbook: docs/operations.md#layer-stopped

      - alert: GranaryOneMoreFaultStopsLayer
        expr: granary:nodes_to_spare == 0
        for: 15s
        labels: {severity: page}
        annotations:
          summary: "One more fault stops the {{ $labels.layer }} layer."
          runbook: docs/operations.md#one-more-fault-stops-this-layer

      - alert: GranaryLayerMarginSpent
        expr: granary:faults_to_spare <= 0 and granary:nodes_to_spare > 0
        for: 5m
        labels: {severity: ticket}
        annotations:
          summary: "The {{ $labels.layer }} layer works, but has all the faults that it is built for."
          runbook: docs/operations.md#layer-margin-spent

      - alert: GranaryChainStalled
        expr: time() - max by (job) (granary_head_timestamp_seconds) > 60
        for: 1m
        labels: {severity: page}
        annotations:
          summary: "No node here has seen a new block for over a minute."
          runbook: docs/operations.md#chain-stalled

      # Orderers and storage nodes can go on without the executors. One that is catching up is not stalled.
      - alert: GranaryExecutionStalled
        expr: |
          max by (job) (changes(granary_head_timestamp_seconds[2m]) and on (job, instance) granary_sealed_height) == 0
          unless time() - max by (job) (granary_head_timestamp_seconds) > 60
        for: 1m
        labels: {severity: page}
        annotations:
          summary: "Blocks are ordered, but no executor here has run one for two minutes."
          runbook: docs/operations.md#execution-stalled

      # A member returns to its disperser after 30 s of calm, so a restart of that node does not last long enough.
      - alert: GranaryMembersOffShortcut
        expr: max by (job) (rate(granary_ordered_batches_total{lane="fallback"}[2m])) > 0
        for: 15m
        labels: {severity: ticket}
        annotations:
          summary: "For 15 minutes, members that have a disperser have been dispersing for themselves."
          runbook: docs/operations.md#members-off-the-shortcut

      - alert: GranaryViewDeadlineStretched
        expr: granary_view_deadline_seconds > granary_least_view_deadline_seconds
        for: 10m
        labels: {severity: ticket}
        annotations:
          summary: "{{ $labels.instance }} finds the network slower than genesis assumes, and gives leaders longer."
          runbook: docs/operations.md#view-deadline-stretched

      - alert: GranaryMemberSlow
        expr: |
          (min by (job, leader) (granary_failed_turns_percent) >= 50)
          * on (job, leader) group_right max by (job, leader, member) (granary_leader_info)
        for: 5m
        labels: {severity: ticket}
        annotations:
          summary: "{{ $labels.leader }}, of {{ $labels.member }}, is up but fails most of its turns as leader."
          runbook: docs/operations.md#member-slow

      - alert: GranaryNodeSlow
        expr: granary_stalled_percent >= 25
        for: 5m
        labels: {severity: ticket}
        annotations:
          summary: "{{ $labels.instance }} is stalled for over a quarter of the time."
          runbook: docs/operations.md#node-slow

      - alert: GranaryNodeDown
        expr: up{job=~"granary.*"} == 0
        for: 1m
        labels: {severity: page}
        annotations:
          summary: "{{ $labels.instance }} does not answer."
          runbook: docs/operations.md#node-down

      - alert: GranaryNodeStuck
        expr: granary_loop_responsive == 0 or granary_disk_wait_seconds > 10
        for: 1m
        labels: {severity: page}
        annotations:
          summary: "The main loop or the disk of {{ $labels.instance }} is stuck."
          runbook: docs/operations.md#node-stuck

      - alert: GranaryNodeHalted
        expr: granary_state{state="halted"} == 1
        for: 15s
        labels: {severity: page}
        annotations:
          summary: "{{ $labels.instance }} has halted, and signs nothing."
          runbook: docs/operations.md#node-halted

      # After a loss a node rereads its disk before it is ready, which may take hours. That does not count while the reading goes on.
      - alert: GranaryNodeNotReady
        expr: |
          max by (job, instance) (
            granary_state{state="catching-up"}
            or (granary_state{state="refilling"} unless on (job, instance) (
              rate(granary_start_check_bytes_total[2m]) > 0 unless on (job, instance) changes(process_start_time_seconds[1h]) > 2))
          ) == 1
        for: 15m
        labels: {severity: ticket}
        annotations:
          summary: "{{ $labels.instance }} has been catching up or refilling for 15 minutes."
          runbook: docs/operations.md#node-not-ready

      # After any other start it is ready at once, and rereads its disk before it is verified.
      - alert: GranaryNodeNotVerified
        expr: |
          max by (job, instance) (
            (granary_state{state="ready"} == 1 and on (job, instance) granary_verified == 0) unless on (job, instance) (
              rate(granary_start_check_bytes_total[2m]) > 0 unless on (job, instance) changes(process_start_time_seconds[1h]) > 2)
          )
        for: 15m
        labels: {severity: ticket}
        annotations:
          summary: "{{ $labels.instance }} is ready, but has come no nearer to being verified for 15 minutes."
          runbook: docs/operations.md#node-not-verified

      - alert: GranaryNodeBehind
        expr: granary_lag_blocks > 100
        for: 5m
        labels: {severity: ticket}
        annotations:
          summary: "{{ $labels.instance }} stays more than 100 blocks behind."
          runbook: docs/operations.md#node-behind

      - alert: GranaryNodeCutOff
        expr: sum by (job, instance) (granary_links) < sum by (job, instance) (granary_layer_nodes) / 2
        for: 2m
        labels: {severity: page}
        annotations:
          summary: "{{ $labels.instance }} has links to fewer than half of the nodes."
          runbook: docs/operations.md#node-cut-off

      - alert: GranaryPiecesOwed
        expr: granary_pieces_owed > 0
        for: 10m
        labels: {severity: ticket}
        annotations:
          summary: "{{ $labels.instance }} has lost pieces that it signed for, and not yet rebuilt them."
          runbook: docs/operations.md#pieces-owed

      - alert: GranaryDiskFilling
        expr: granary_disk_free_bytes < 0.1 * granary_disk_size_bytes or granary_disk_free_bytes < 5e9
        for: 5m
        labels: {severity: ticket}
        annotations:
          summary: "The disk of {{ $labels.instance }} is nearly full."
          runbook: docs/operations.md#disk-filling

      - alert: GranaryDiskSlow
        expr: histogram_quantile(0.9, rate(granary_stage_duration_seconds_bucket{stage="disk_sync"}[5m])) > 0.1
        for: 10m
        labels: {severity: ticket}
        annotations:
          summary: "More than a tenth of the syncs of {{ $labels.instance }} take over 100 ms."
          runbook: docs/operations.md#disk-slow

      - alert: GranaryDataLost
        expr: |
          (granary:data_losses > 0) unless (
            (granary:data_losses == granary:data_losses offset 1h)
            unless on (job, instance) changes(process_start_time_seconds[1h]) > 0)
        labels: {severity: ticket}
        annotations:
          summary: "{{ $labels.instance }} has found its data damaged, lost or old."
          runbook: docs/operations.md#data-lost

      - alert: GranaryPeerMisbehaves
        expr: (granary:node_blames > 0) unless (granary:node_blames == granary:node_blames offset 15m)
        labels: {severity: ticket}
        annotations:
          summary: "{{ $labels.peer }} sent what an honest node would not: {{ $labels.fault }}."
          runbook: docs/operations.md#peer-misbehaves

      - alert: GranaryOrderingForked
        expr: max by (job) (granary_alarms_total{alarm="fork"}) > 0
        labels: {severity: page}
        annotations:
          summary: "Ordering has finalized two branches. At most one is saved, and the ledger may have halted."
          runbook: docs/operations.md#ordering-forked

      - alert: GranarySafetyAlarm
        expr: granary_alarms_total{alarm!="fork"} > 0
        labels: {severity: page}
        annotations:
          summary: "{{ $labels.instance }} raised the alarm {{ $labels.alarm }}."
          runbook: docs/operations.md#safety-alarm

      # A hole that peers are filling shrinks, and a replay has to reach it first. A new one looks stuck for its first five minutes.
      - alert: GranaryIndexHoleUnfilled
        expr: |
          (granary_index_missing_blocks > 0 and granary_index_missing_blocks >= granary_index_missing_blocks offset 5m)
          unless rate(granary_index_replayed_blocks_total[5m]) > 0
        for: 15m
        labels: {severity: ticket}
        annotations:
          summary: "The index of {{ $labels.instance }} has a hole that neither a peer nor a replay is filling."
          runbook: docs/operations.md#index-hole-unfilled

  - name: gateway
    rules:
      - alert: GranaryGatewayDown
        expr: up{job="gateway"} == 0
        for: 1m
        labels: {severity: page}
        annotations:
          summary: "The gateway {{ $labels.instance }} does not answer, or refuses the token of Prometheus."
          runbook: docs/operations.md#gateway-down

      - alert: GranaryGatewayNotReady
        expr: granary_gateway_ready == 0
        for: 2m
        labels: {severity: page}
        annotations:
          summary: "The gateway {{ $labels.instance }} cannot pay or prove a fresh answer."
          runbook: docs/operations.md#gateway-not-ready

      - alert: GranaryGatewayFailing
        expr: >-
          sum by (instance) (rate(granary_gateway_requests_total{status=~"5..|202", lane=~"signing.*|bulk|carrying"}[5m]))
          > 0.05 * sum by (instance) (rate(granary_gateway_requests_total{status!~"40.|429", lane=~"signing.*|bulk|carrying"}[5m]))
        for: 5m
        labels: {severity: page}
        annotations:
          summary: "Over 5% of the payments through {{ $labels.instance }} get no final answer."
          runbook: docs/operations.md#gateway-failing

      - alert: GranaryGatewaySlow
        expr: histogram_quantile(0.99, sum by (instance, le) (rate(granary_gateway_request_seconds_bucket{lane="signing"}[5m]))) > 2.5
        for: 10m
        labels: {severity: ticket}
        annotations:
          summary: "The slowest 1% of the payments through {{ $labels.instance }} take over 2.5 s."
          runbook: docs/operations.md#gateway-slow

      - alert: GranaryGatewayTurnsCallerAway
        expr: sum by (instance, caller, result) (rate(granary_gateway_requests_total{result=~"busy|no-token|not-granted"}[5m])) > 0.1
        for: 10m
        labels: {severity: ticket}
        annotations:
          summary: "{{ $labels.instance }} keeps answering {{ $labels.caller }} with {{ $labels.result }}."
          runbook: docs/operations.md#gateway-turns-a-caller-away

      - alert: GranaryGatewayLogFailing
        expr: increase(granary_gateway_access_log_failures_total[5m]) > 0
        labels: {severity: page}
        annotations:
          summary: "The gateway {{ $labels.instance }} cannot write its access log."
          runbook: docs/operations.md#gateway-log-failing

      - alert: GranaryGatewayCertificateExpiring
        expr: granary_gateway_certificate_expiry_seconds - time() < 14 * 86400
        labels: {severity: ticket}
        annotations:
          summary: "The TLS certificate of {{ $labels.instance }} ends within 14 days."
          runbook: docs/operations.md#gateway-certificate-expiring
