# Run with: promtool test rules alerts-test.yml
# Each alert is shown to stay quiet just short of its threshold or its time, to fire past it, and to clear.

rule_files: [alerts.yml]
evaluation_interval: 1m

tests:
  - name: one node sees each layer fall to its quorum, then below it, and recover
    interval: 1m
    input_series:
      - {series: 'granary_layer_nodes{job="granary", instance="a", layer="ordering"}', values: 31x50}
      - {series: 'granary_layer_quorum_nodes{job="granary", instance="a", layer="ordering"}', values: 21x50}
      - {series: 'granary_layer_tolerated_faults{job="granary", instance="a", layer="ordering"}', values: 10x50}
      - {series: 'granary_layer_working_nodes{job="granary", instance="a", layer="ordering"}', values: 22x9 21x9 20x9 31x9}
      - {series: 'granary_layer_ready_nodes{job="granary", instance="a", layer="ordering"}', values: 22x9 21x9 20x9 31x9}
      - {series: 'granary_layer_nodes{job="granary", instance="a", layer="storage"}', values: 60x50}
      - {series: 'granary_layer_quorum_nodes{job="granary", instance="a", layer="storage"}', values: 40x50}
      - {series: 'granary_layer_tolerated_faults{job="granary", instance="a", layer="storage"}', values: 20x50}
      - {series: 'granary_layer_working_nodes{job="granary", instance="a", layer="storage"}', values: 41x9 40x9 39x9 60x9}
      - {series: 'granary_layer_ready_nodes{job="granary", instance="a", layer="storage"}', values: 41x9 40x9 39x9 60x9}
      - {series: 'granary_layer_nodes{job="granary", instance="a", layer="execution"}', values: 13x50}
      - {series: 'granary_layer_quorum_nodes{job="granary", instance="a", layer="execution"}', values: 9x50}
      - {series: 'granary_layer_tolerated_faults{job="granary", instance="a", layer="execution"}', values: 4x50}
      - {series: 'granary_layer_working_nodes{job="granary", instance="a", layer="execution"}', values: 10x9 9x9 8x9 13x9}
      - {series: 'granary_layer_ready_nodes{job="granary", instance="a", layer="execution"}', values: 9x9 9x9 8x9 13x9}
    alert_rule_test:
      - {alertname: GranaryOneMoreFaultStopsLayer, eval_time: 9m}
      - {alertname: GranaryLayerStopped, eval_time: 9m}
      - alertname: GranaryLayerMarginSpent
        eval_time: 9m
        exp_alerts:
          - exp_labels: {severity: ticket, job: granary, layer: execution}
            exp_annotations:
              summary: "The execution layer works, but has all the faults that it is built for."
              runbook: docs/operations.md#layer-margin-spent
      - alertname: GranaryOneMoreFaultStopsLayer
        eval_time: 12m
        exp_alerts:
          - exp_labels: {severity: page, job: granary, layer: ordering}
            exp_annotations:
              summary: "One more fault stops the ordering layer."
              runbook: docs/operations.md#one-more-fault-stops-this-layer
          - exp_labels: {severity: page, job: granary, layer: storage}
            exp_annotations:
              summary: "One more fault stops the storage layer."
              runbook: docs/operations.md#one-more-fault-stops-this-layer
          - exp_labels: {severity: page, job: granary, layer: execution}
            exp_annotations:
              summary: "One more fault stops the execution layer."
              runbook: docs/operations.md#one-more-fault-stops-this-layer
      - {alertname: GranaryLayerStopped, eval_time: 19m}
      - {alertname: GranaryLayerMarginSpent, eval_time: 19m}
      - {alertname: GranaryOneMoreFaultStopsLayer, eval_time: 22m}
      - alertname: GranaryLayerStopped
        eval_time: 22m
        exp_alerts:
          - exp_labels: {severity: page, job: granary, layer: ordering}
            exp_annotations:
              summary: "The ordering layer has stopped: too few of its nodes work."
              runbook: docs/operations.md#layer-stopped
          - exp_labels: {severity: page, job: granary, layer: storage}
            exp_annotations:
              summary: "The storage layer has stopped: too few of its nodes work."
              runbook: docs/operations.md#layer-stopped
          - exp_labels: {severity: page, job: granary, layer: execution}
            exp_annotations:
              summary: "The execution layer has stopped: too few of its nodes work."
              runbook: docs/operations.md#layer-stopped
      - {alertname: GranaryOneMoreFaultStopsLayer, eval_time: 31m}
      - {alertname: GranaryLayerStopped, eval_time: 31m}

  - name: a node that is cut off does not speak for the layer while another sees it whole
    interval: 1m
    input_series:
      - {series: 'granary_layer_nodes{job="granary", instance="a", layer="storage"}', values: 60x50}
      - {series: 'granary_layer_quorum_nodes{job="granary", instance="a", layer="storage"}', values: 40x50}
      - {series: 'granary_layer_tolerated_faults{job="granary", instance="a", layer="storage"}', values: 20x50}
      - {series: 'granary_layer_working_nodes{job="granary", instance="a", layer="storage"}', values: 1x9}
      - {series: 'granary_layer_ready_nodes{job="granary", instance="a", layer="storage"}', values: 1x9}
      - {series: 'granary_layer_nodes{job="granary", instance="b", layer="storage"}', values: 60x50}
      - {series: 'granary_layer_quorum_nodes{job="granary", instance="b", layer="storage"}', values: 40x50}
      - {series: 'granary_layer_tolerated_faults{job="granary", instance="b", layer="storage"}', values: 20x50}
      - {series: 'granary_layer_working_nodes{job="granary", instance="b", layer="storage"}', values: 60x9}
      - {series: 'granary_layer_ready_nodes{job="granary", instance="b", layer="storage"}', values: 60x9}
    alert_rule_test:
      - {alertname: GranaryLayerStopped, eval_time: 9m}
      - {alertname: GranaryOneMoreFaultStopsLayer, eval_time: 9m}

  - name: refilling nodes spend the margin although they work
    interval: 1m
    input_series:
      - {series: 'granary_layer_nodes{job="granary", instance="a", layer="storage"}', values: 60x50}
      - {series: 'granary_layer_quorum_nodes{job="granary", instance="a", layer="storage"}', values: 40x50}
      - {series: 'granary_layer_tolerated_faults{job="granary", instance="a", layer="storage"}', values: 20x50}
      - {series: 'granary_layer_working_nodes{job="granary", instance="a", layer="storage"}', values: 60x29}
      - {series: 'granary_layer_ready_nodes{job="granary", instance="a", layer="storage"}', values: 41x9 40x9 60x9}
    alert_rule_test:
      - {alertname: GranaryLayerMarginSpent, eval_time: 9m}
      - alertname: GranaryLayerMarginSpent
        eval_time: 16m
        exp_alerts:
          - exp_labels: {severity: ticket, job: granary, layer: storage}
            exp_annotations:
              summary: "The storage layer works, but has all the faults that it is built for."
              runbook: docs/operations.md#layer-margin-spent
      - {alertname: GranaryOneMoreFaultStopsLayer, eval_time: 16m}
      - {alertname: GranaryLayerMarginSpent, eval_time: 21m}

  - name: the chain stops for all
    interval: 1m
    input_series:
      - {series: 'granary_head_timestamp_seconds{job="granary", instance="a"}', values: 0+60x9 540x9 1200+60x9}
      - {series: 'granary_head_timestamp_seconds{job="granary", instance="b"}', values: 0x29}
    alert_rule_test:
      - {alertname: GranaryChainStalled, eval_time: 9m}
      - alertname: GranaryChainStalled
        eval_time: 19m
        exp_alerts:
          - exp_labels: {severity: page, job: granary}
            exp_annotations:
              summary: "No node here has seen a new block for over a minute."
              runbook: docs/operations.md#chain-stalled
      - {alertname: GranaryChainStalled, eval_time: 29m}

  - name: execution alone stops
    interval: 1m
    input_series:
      - {series: 'granary_head_timestamp_seconds{job="granary", instance="a"}', values: 0+60x29}
      - {series: 'granary_head_timestamp_seconds{job="granary", instance="b"}', values: 0+60x9 540x9 600+60x9}
      - {series: 'granary_sealed_height{job="granary", instance="b"}', values: 1x29}
    alert_rule_test:
      - {alertname: GranaryExecutionStalled, eval_time: 9m}
      - alertname: GranaryExecutionStalled
        eval_time: 19m
        exp_alerts:
          - exp_labels: {severity: page, job: granary}
            exp_annotations:
              summary: "Blocks are ordered, but no executor here has run one for two minutes."
              runbook: docs/operations.md#execution-stalled
      - {alertname: GranaryExecutionStalled, eval_time: 29m}

  - name: a node goes down, and so does a stranger
    interval: 1m
    input_series:
      - {series: 'up{job="granary", instance="a"}', values: 1x8 0x10 1x9}
      - {series: 'up{job="other", instance="a"}', values: 0x29}
    alert_rule_test:
      - {alertname: GranaryNodeDown, eval_time: 9m}
      - alertname: GranaryNodeDown
        eval_time: 19m
        exp_alerts:
          - exp_labels: {severity: page, job: granary, instance: a}
            exp_annotations:
              summary: "a does not answer."
              runbook: docs/operations.md#node-down
      - {alertname: GranaryNodeDown, eval_time: 29m}

  - name: the main loop sticks
    interval: 1m
    input_series:
      - {series: 'granary_loop_responsive{job="granary", instance="a"}', values: 1x8 0x10 1x9}
    alert_rule_test:
      - {alertname: GranaryNodeStuck, eval_time: 9m}
      - alertname: GranaryNodeStuck
        eval_time: 19m
        exp_alerts:
          - exp_labels: {severity: page, job: granary, instance: a}
            exp_annotations:
              summary: "The main loop or the disk of a is stuck."
              runbook: docs/operations.md#node-stuck
      - {alertname: GranaryNodeStuck, eval_time: 29m}

  - name: the disk sticks
    interval: 1m
    input_series:
      - {series: 'granary_loop_responsive{job="granary", instance="a"}', values: 1x29}
      - {series: 'granary_disk_wait_seconds{job="granary", instance="a"}', values: 10x9 11x9 0x9}
    alert_rule_test:
      - {alertname: GranaryNodeStuck, eval_time: 9m}
      - alertname: GranaryNodeStuck
        eval_time: 19m
        exp_alerts:
          - exp_labels: {severity: page, job: granary, instance: a}
            exp_annotations:
              summary: "The main loop or the disk of a is stuck."
              runbook: docs/operations.md#node-stuck
      - {alertname: GranaryNodeStuck, eval_time: 29m}

  - name: a node halts
    interval: 1m
    input_series:
      - {series: 'granary_state{job="granary", instance="a", state="halted"}', values: 0x9 1x9 0x9}
      - {series: 'granary_state{job="granary", instance="a", state="ready"}', values: 1x9 0x9 1x9}
    alert_rule_test:
      - {alertname: GranaryNodeHalted, eval_time: 9m}
      - alertname: GranaryNodeHalted
        eval_time: 19m
        exp_alerts:
          - exp_labels: {severity: page, job: granary, instance: a, state: halted}
            exp_annotations:
              summary: "a has halted, and signs nothing."
              runbook: docs/operations.md#node-halted
      - {alertname: GranaryNodeHalted, eval_time: 29m}

  - name: catching up and then refilling count as one wait
    interval: 1m
    input_series:
      - {series: 'granary_state{job="granary", instance="a", state="catching-up"}', values: 1x9 0x19}
      - {series: 'granary_state{job="granary", instance="a", state="refilling"}', values: 0x9 1x9 0x9}
    alert_rule_test:
      - {alertname: GranaryNodeNotReady, eval_time: 14m}
      - alertname: GranaryNodeNotReady
        eval_time: 19m
        exp_alerts:
          - exp_labels: {severity: ticket, job: granary, instance: a}
            exp_annotations:
              summary: "a has been catching up or refilling for 15 minutes."
              runbook: docs/operations.md#node-not-ready
      - {alertname: GranaryNodeNotReady, eval_time: 29m}

  - name: a rereads a large disk, b sticks in that, c is also behind, and d starts again and again (B2353)
    interval: 1m
    input_series:
      - {series: 'granary_state{job="granary", instance="a", state="refilling"}', values: 1x59 0x9}
      - {series: 'granary_start_check_bytes_total{job="granary", instance="a"}', values: 0+9x59 531x9}
      - {series: 'granary_state{job="granary", instance="b", state="refilling"}', values: 1x59 0x9}
      - {series: 'granary_start_check_bytes_total{job="granary", instance="b"}', values: 0+9x19 171x49}
      - {series: 'granary_state{job="granary", instance="c", state="catching-up"}', values: 1x59 0x9}
      - {series: 'granary_start_check_bytes_total{job="granary", instance="c"}', values: 0+9x69}
      - {series: 'granary_state{job="granary", instance="d", state="refilling"}', values: 1x59 0x9}
      - {series: 'granary_start_check_bytes_total{job="granary", instance="d"}', values: 0+9x69}
      - {series: 'process_start_time_seconds{job="granary", instance="d"}', values: 0+60x69}
    alert_rule_test:
      - alertname: GranaryNodeNotReady
        eval_time: 40m
        exp_alerts:
          - exp_labels: {severity: ticket, job: granary, instance: b}
            exp_annotations:
              summary: "b has been catching up or refilling for 15 minutes."
              runbook: docs/operations.md#node-not-ready
          - exp_labels: {severity: ticket, job: granary, instance: c}
            exp_annotations:
              summary: "c has been catching up or refilling for 15 minutes."
              runbook: docs/operations.md#node-not-ready
          - exp_labels: {severity: ticket, job: granary, instance: d}
            exp_annotations:
              summary: "d has been catching up or refilling for 15 minutes."
              runbook: docs/operations.md#node-not-ready

  - name: of three ready nodes, a rereads a large disk, b sticks in that, and c is verified
    interval: 1m
    input_series:
      - {series: 'granary_state{job="granary", instance="a", state="ready"}', values: 1x59}
      - {series: 'granary_verified{job="granary", instance="a"}', values: 0x59}
      - {series: 'granary_start_check_bytes_total{job="granary", instance="a"}', values: 0+9x59}
      - {series: 'granary_state{job="granary", instance="b", state="ready"}', values: 1x59}
      - {series: 'granary_verified{job="granary", instance="b"}', values: 0x59}
      - {series: 'granary_start_check_bytes_total{job="granary", instance="b"}', values: 0+9x19 171x39}
      - {series: 'granary_state{job="granary", instance="c", state="ready"}', values: 1x59}
      - {series: 'granary_verified{job="granary", instance="c"}', values: 1x59}
      - {series: 'granary_start_check_bytes_total{job="granary", instance="c"}', values: 171x59}
    alert_rule_test:
      - {alertname: GranaryNodeNotVerified, eval_time: 30m}
      - alertname: GranaryNodeNotVerified
        eval_time: 40m
        exp_alerts:
          - exp_labels: {severity: ticket, job: granary, instance: b}
            exp_annotations:
              summary: "b is ready, but has come no nearer to being verified for 15 minutes."
              runbook: docs/operations.md#node-not-verified

  - name: a file of history and a pack are damaged (B2354)
    interval: 1m
    input_series:
      - {series: 'granary_disk_damages_total{job="granary", instance="a"}', values: 0x89}
      - {series: 'granary_history_files_total{job="granary", instance="a", event="filed"}', values: 0+1x89}
      - {series: 'granary_history_files_total{job="granary", instance="a", event="damaged"}', values: 0x9 1x79}
      - {series: 'granary_disk_damages_total{job="granary", instance="b"}', values: 0x89}
      - {series: 'granary_packs_damaged_total{job="granary", instance="b"}', values: 0x9 1x79}
    alert_rule_test:
      - {alertname: GranaryDataLost, eval_time: 9m}
      - alertname: GranaryDataLost
        eval_time: 19m
        exp_alerts:
          - exp_labels: {severity: ticket, job: granary, instance: a}
            exp_annotations:
              summary: "a has found its data damaged, lost or old."
              runbook: docs/operations.md#data-lost
          - exp_labels: {severity: ticket, job: granary, instance: b}
            exp_annotations:
              summary: "b has found its data damaged, lost or old."
              runbook: docs/operations.md#data-lost
      - {alertname: GranaryDataLost, eval_time: 80m}

  - name: a node lags
    interval: 1m
    input_series:
      - {series: 'granary_lag_blocks{job="granary", instance="a"}', values: 100x9 101x9 0x9}
    alert_rule_test:
      - {alertname: GranaryNodeBehind, eval_time: 9m}
      - alertname: GranaryNodeBehind
        eval_time: 19m
        exp_alerts:
          - exp_labels: {severity: ticket, job: granary, instance: a}
            exp_annotations:
              summary: "a stays more than 100 blocks behind."
              runbook: docs/operations.md#node-behind
      - {alertname: GranaryNodeBehind, eval_time: 29m}

  - name: a node loses its links
    interval: 1m
    input_series:
      - {series: 'granary_links{job="granary", instance="a", layer="storage"}', values: 30x9 29x9 59x9}
      - {series: 'granary_layer_nodes{job="granary", instance="a", layer="storage"}', values: 60x29}
    alert_rule_test:
      - {alertname: GranaryNodeCutOff, eval_time: 9m}
      - alertname: GranaryNodeCutOff
        eval_time: 19m
        exp_alerts:
          - exp_labels: {severity: page, job: granary, instance: a}
            exp_annotations:
              summary: "a has links to fewer than half of the nodes."
              runbook: docs/operations.md#node-cut-off
      - {alertname: GranaryNodeCutOff, eval_time: 29m}

  - name: pieces stay owed
    interval: 1m
    input_series:
      - {series: 'granary_pieces_owed{job="granary", instance="a"}', values: 5x19 0x9}
    alert_rule_test:
      - {alertname: GranaryPiecesOwed, eval_time: 9m}
      - alertname: GranaryPiecesOwed
        eval_time: 19m
        exp_alerts:
          - exp_labels: {severity: ticket, job: granary, instance: a}
            exp_annotations:
              summary: "a has lost pieces that it signed for, and not yet rebuilt them."
              runbook: docs/operations.md#pieces-owed
      - {alertname: GranaryPiecesOwed, eval_time: 29m}

  - name: a large disk fills
    interval: 1m
    input_series:
      - {series: 'granary_disk_free_bytes{job="granary", instance="a"}', values: 1e11x9 9e10x9 5e11x9}
      - {series: 'granary_disk_size_bytes{job="granary", instance="a"}', values: 1e12x29}
    alert_rule_test:
      - {alertname: GranaryDiskFilling, eval_time: 9m}
      - alertname: GranaryDiskFilling
        eval_time: 19m
        exp_alerts:
          - exp_labels: {severity: ticket, job: granary, instance: a}
            exp_annotations:
              summary: "The disk of a is nearly full."
              runbook: docs/operations.md#disk-filling
      - {alertname: GranaryDiskFilling, eval_time: 29m}

  - name: a small disk fills
    interval: 1m
    input_series:
      - {series: 'granary_disk_free_bytes{job="granary", instance="a"}', values: 5e9x9 4e9x9 9e9x9}
      - {series: 'granary_disk_size_bytes{job="granary", instance="a"}', values: 1e10x29}
    alert_rule_test:
      - {alertname: GranaryDiskFilling, eval_time: 9m}
      - alertname: GranaryDiskFilling
        eval_time: 19m
        exp_alerts:
          - exp_labels: {severity: ticket, job: granary, instance: a}
            exp_annotations:
              summary: "The disk of a is nearly full."
              runbook: docs/operations.md#disk-filling
      - {alertname: GranaryDiskFilling, eval_time: 29m}

  - name: syncs turn slow
    interval: 1m
    input_series:
      - {series: 'granary_stage_duration_seconds_bucket{job="granary", instance="a", stage="disk_sync", le="0.1"}', values: 0+95x14 1330x14 1425+100x14}
      - {series: 'granary_stage_duration_seconds_bucket{job="granary", instance="a", stage="disk_sync", le="0.25"}', values: 0+100x44}
      - {series: 'granary_stage_duration_seconds_bucket{job="granary", instance="a", stage="disk_sync", le="+Inf"}', values: 0+100x44}
    alert_rule_test:
      - {alertname: GranaryDiskSlow, eval_time: 14m}
      - alertname: GranaryDiskSlow
        eval_time: 29m
        exp_alerts:
          - exp_labels: {severity: ticket, job: granary, instance: a, stage: disk_sync}
            exp_annotations:
              summary: "More than a tenth of the syncs of a take over 100 ms."
              runbook: docs/operations.md#disk-slow
      - {alertname: GranaryDiskSlow, eval_time: 40m}

  - name: members leave their disperser for a minute, and later for twenty
    interval: 1m
    input_series:
      - {series: 'granary_ordered_batches_total{job="granary", instance="a", lane="shared"}', values: 0+600x60}
      - {series: 'granary_ordered_batches_total{job="granary", instance="a", lane="own"}', values: 0+300x60}
      - {series: 'granary_ordered_batches_total{job="granary", instance="a", lane="fallback"}', values: 0 300x19 300+300x20 6300x18}
    alert_rule_test:
      - {alertname: GranaryMembersOffShortcut, eval_time: 18m}
      - {alertname: GranaryMembersOffShortcut, eval_time: 35m}
      - alertname: GranaryMembersOffShortcut
        eval_time: 39m
        exp_alerts:
          - exp_labels: {severity: ticket, job: granary}
            exp_annotations:
              summary: "For 15 minutes, members that have a disperser have been dispersing for themselves."
              runbook: docs/operations.md#members-off-the-shortcut
      - {alertname: GranaryMembersOffShortcut, eval_time: 46m}

  - name: one orderer's deadline stretches for twenty minutes, and another's does not
    interval: 1m
    input_series:
      - {series: 'granary_least_view_deadline_seconds{job="granary", instance="a"}', values: 0.15x39}
      - {series: 'granary_view_deadline_seconds{job="granary", instance="a"}', values: 0.15x4 0.4x19 0.15x14}
      - {series: 'granary_least_view_deadline_seconds{job="granary", instance="b"}', values: 0.15x39}
      - {series: 'granary_view_deadline_seconds{job="granary", instance="b"}', values: 0.15x39}
    alert_rule_test:
      - {alertname: GranaryViewDeadlineStretched, eval_time: 14m}
      - alertname: GranaryViewDeadlineStretched
        eval_time: 16m
        exp_alerts:
          - exp_labels: {severity: ticket, job: granary, instance: a}
            exp_annotations:
              summary: "a finds the network slower than genesis assumes, and gives leaders longer."
              runbook: docs/operations.md#view-deadline-stretched
      - {alertname: GranaryViewDeadlineStretched, eval_time: 26m}

  - name: a member's machine stutters
    interval: 1m
    input_series:
      - {series: 'granary_failed_turns_percent{job="granary", instance="a", leader="ordering:0"}', values: 10x19}
      - {series: 'granary_failed_turns_percent{job="granary", instance="a", leader="ordering:1"}', values: 0x1 90x9 0x7}
      - {series: 'granary_leader_info{job="granary", instance="a", leader="ordering:0", member="North"}', values: 1x19}
      - {series: 'granary_leader_info{job="granary", instance="a", leader="ordering:1", member="South"}', values: 1x19}
      - {series: 'granary_stalled_percent{job="granary", instance="b"}', values: 0x1 75x9 0x7}
    alert_rule_test:
      - {alertname: GranaryMemberSlow, eval_time: 6m}
      - {alertname: GranaryNodeSlow, eval_time: 6m}
      - alertname: GranaryMemberSlow
        eval_time: 8m
        exp_alerts:
          - exp_labels: {severity: ticket, job: granary, leader: "ordering:1", member: South}
            exp_annotations:
              summary: "ordering:1, of South, is up but fails most of its turns as leader."
              runbook: docs/operations.md#member-slow
      - alertname: GranaryNodeSlow
        eval_time: 8m
        exp_alerts:
          - exp_labels: {severity: ticket, job: granary, instance: b}
            exp_annotations:
              summary: "b is stalled for over a quarter of the time."
              runbook: docs/operations.md#node-slow
      - {alertname: GranaryMemberSlow, eval_time: 14m}
      - {alertname: GranaryNodeSlow, eval_time: 14m}

  - name: an orderer loses its disk
    interval: 1m
    input_series:
      - {series: 'granary_disk_damages_total{job="granary", instance="a"}', values: 0x89}
      - {series: 'granary_disk_losses_total{job="granary", instance="a"}', values: 0x9 1x79}
    alert_rule_test:
      - {alertname: GranaryDataLost, eval_time: 9m}
      - alertname: GranaryDataLost
        eval_time: 19m
        exp_alerts:
          - exp_labels: {severity: ticket, job: granary, instance: a}
            exp_annotations:
              summary: "a has found its data damaged, lost or old."
              runbook: docs/operations.md#data-lost
      - {alertname: GranaryDataLost, eval_time: 80m}

  - name: a node loses its disk again, and its new counter is as high as the old one
    interval: 1m
    input_series:
      - {series: 'granary_disk_damages_total{job="granary", instance="a"}', values: 0x159}
      - {series: 'granary_disk_losses_total{job="granary", instance="a"}', values: 1x159}
      - {series: 'process_start_time_seconds{job="granary", instance="a"}', values: 0x79 4800x79}
    alert_rule_test:
      - {alertname: GranaryDataLost, eval_time: 70m}
      - alertname: GranaryDataLost
        eval_time: 90m
        exp_alerts:
          - exp_labels: {severity: ticket, job: granary, instance: a}
            exp_annotations:
              summary: "a has found its data damaged, lost or old."
              runbook: docs/operations.md#data-lost
      - {alertname: GranaryDataLost, eval_time: 150m}

  - name: an executor has met damage by its first scrape
    interval: 1m
    input_series:
      - {series: 'granary_disk_damages_total{job="granary", instance="a"}', values: _x10 1x79}
    alert_rule_test:
      - {alertname: GranaryDataLost, eval_time: 9m}
      - alertname: GranaryDataLost
        eval_time: 19m
        exp_alerts:
          - exp_labels: {severity: ticket, job: granary, instance: a}
            exp_annotations:
              summary: "a has found its data damaged, lost or old."
              runbook: docs/operations.md#data-lost
      - {alertname: GranaryDataLost, eval_time: 80m}

  - name: a node lies once, and a client all the time
    interval: 1m
    input_series:
      - {series: 'granary_blames_total{job="granary", instance="a", peer="storage:3", fault="bad-piece"}', values: _x10 1x19}
      - {series: 'granary_blames_total{job="granary", instance="a", peer="member:2", fault="over-quota"}', values: 1+1x29}
    alert_rule_test:
      - {alertname: GranaryPeerMisbehaves, eval_time: 9m}
      - alertname: GranaryPeerMisbehaves
        eval_time: 19m
        exp_alerts:
          - exp_labels: {severity: ticket, job: granary, peer: "storage:3", fault: bad-piece}
            exp_annotations:
              summary: "storage:3 sent what an honest node would not: bad-piece."
              runbook: docs/operations.md#peer-misbehaves
      - {alertname: GranaryPeerMisbehaves, eval_time: 29m}

  - name: an alarm stays until the node restarts
    interval: 1m
    input_series:
      - {series: 'granary_alarms_total{job="granary", instance="a", alarm="outvoted"}', values: 0x9 1x9 0x9}
    alert_rule_test:
      - {alertname: GranarySafetyAlarm, eval_time: 9m}
      - alertname: GranarySafetyAlarm
        eval_time: 19m
        exp_alerts:
          - exp_labels: {severity: page, job: granary, instance: a, alarm: outvoted}
            exp_annotations:
              summary: "a raised the alarm outvoted."
              runbook: docs/operations.md#safety-alarm
      - {alertname: GranarySafetyAlarm, eval_time: 29m}

  - name: a fork pages once, however many nodes have seen it
    interval: 1m
    input_series:
      - {series: 'granary_alarms_total{job="granary", instance="a", alarm="fork"}', values: 0x9 1x9 0x9}
      - {series: 'granary_alarms_total{job="granary", instance="b", alarm="fork"}', values: 0x9 3x9 0x9}
    alert_rule_test:
      - {alertname: GranaryOrderingForked, eval_time: 9m}
      - alertname: GranaryOrderingForked
        eval_time: 19m
        exp_alerts:
          - exp_labels: {severity: page, job: granary}
            exp_annotations:
              summary: "Ordering has finalized two branches. At most one is saved, and the ledger may have halted."
              runbook: docs/operations.md#ordering-forked
      - {alertname: GranarySafetyAlarm, eval_time: 19m}
      - {alertname: GranaryOrderingForked, eval_time: 29m}

  - name: one hole in an index stays for a while, another is slowly filled, and a replay is on its way to a third
    interval: 1m
    input_series:
      - {series: 'granary_index_missing_blocks{job="granary", instance="a"}', values: 0x9 70x19 0x9}
      - {series: 'granary_index_missing_blocks{job="granary", instance="b"}', values: 0x9 900-1x29}
      - {series: 'granary_index_missing_blocks{job="granary", instance="c"}', values: 0x39}
      - {series: 'granary_index_missing_blocks{job="granary", instance="d"}', values: 0x9 70x29}
      - {series: 'granary_index_replayed_blocks_total{job="granary", instance="d"}', values: 0x10 0+500x28}
    alert_rule_test:
      - {alertname: GranaryIndexHoleUnfilled, eval_time: 24m}
      - alertname: GranaryIndexHoleUnfilled
        eval_time: 29m
        exp_alerts:
          - exp_labels: {severity: ticket, job: granary, instance: a}
            exp_annotations:
              summary: "The index of a has a hole that neither a peer nor a replay is filling."
              runbook: docs/operations.md#index-hole-unfilled
      - {alertname: GranaryIndexHoleUnfilled, eval_time: 39m}

  - name: a gateway stops and comes back
    interval: 1m
    input_series:
      - {series: 'up{job="gateway", instance="a"}', values: 1x9 0x9 1x9}
    alert_rule_test:
      - {alertname: GranaryGatewayDown, eval_time: 10m}
      - alertname: GranaryGatewayDown
        eval_time: 11m
        exp_alerts:
          - exp_labels: {severity: page, job: gateway, instance: a}
            exp_annotations:
              summary: "The gateway a does not answer, or refuses the token of Prometheus."
              runbook: docs/operations.md#gateway-down
      - {alertname: GranaryGatewayDown, eval_time: 20m}

  - name: a gateway loses the ledger and finds it again
    interval: 1m
    input_series:
      - {series: 'granary_gateway_ready{job="gateway", instance="a"}', values: 0 1x8 0x9 1x9}
    alert_rule_test:
      - {alertname: GranaryGatewayNotReady, eval_time: 11m}
      - alertname: GranaryGatewayNotReady
        eval_time: 12m
        exp_alerts:
          - exp_labels: {severity: page, job: gateway, instance: a}
            exp_annotations:
              summary: "The gateway a cannot pay or prove a fresh answer."
              runbook: docs/operations.md#gateway-not-ready
      - {alertname: GranaryGatewayNotReady, eval_time: 20m}

  - name: one gateway leaves 6% of its payments unknown for a while, and another 4%
    interval: 1m
    input_series:
      - {series: 'granary_gateway_requests_total{job="gateway", instance="a", caller="erp", lane="signing", status="200", result="ok"}', values: 0+94x40}
      - {series: 'granary_gateway_requests_total{job="gateway", instance="a", caller="erp", lane="signing", status="202", result="unknown"}', values: 0+6x20 120x19}
      - {series: 'granary_gateway_requests_total{job="gateway", instance="b", caller="erp", lane="signing", status="200", result="ok"}', values: 0+96x40}
      - {series: 'granary_gateway_requests_total{job="gateway", instance="b", caller="erp", lane="signing", status="202", result="unknown"}', values: 0+4x40}
    alert_rule_test:
      - {alertname: GranaryGatewayFailing, eval_time: 5m}
      - alertname: GranaryGatewayFailing
        eval_time: 10m
        exp_alerts:
          - exp_labels: {severity: page, instance: a}
            exp_annotations:
              summary: "Over 5% of the payments through a get no final answer."
              runbook: docs/operations.md#gateway-failing
      - {alertname: GranaryGatewayFailing, eval_time: 30m}

  - name: one gateway takes long over 2% of its payments for a while, and another over 0.5%
    interval: 1m
    input_series:
      - {series: 'granary_gateway_request_seconds_bucket{job="gateway", instance="a", lane="signing", le="2.5"}', values: 0+196x20 4120+200x19}
      - {series: 'granary_gateway_request_seconds_bucket{job="gateway", instance="a", lane="signing", le="5"}', values: 0+200x40}
      - {series: 'granary_gateway_request_seconds_bucket{job="gateway", instance="a", lane="signing", le="+Inf"}', values: 0+200x40}
      - {series: 'granary_gateway_request_seconds_bucket{job="gateway", instance="b", lane="signing", le="2.5"}', values: 0+199x40}
      - {series: 'granary_gateway_request_seconds_bucket{job="gateway", instance="b", lane="signing", le="5"}', values: 0+200x40}
      - {series: 'granary_gateway_request_seconds_bucket{job="gateway", instance="b", lane="signing", le="+Inf"}', values: 0+200x40}
    alert_rule_test:
      - {alertname: GranaryGatewaySlow, eval_time: 10m}
      - alertname: GranaryGatewaySlow
        eval_time: 15m
        exp_alerts:
          - exp_labels: {severity: ticket, instance: a}
            exp_annotations:
              summary: "The slowest 1% of the payments through a take over 2.5 s."
              runbook: docs/operations.md#gateway-slow
      - {alertname: GranaryGatewaySlow, eval_time: 30m}

  - name: a caller is turned away seven times a minute at one gateway, and five at another
    interval: 1m
    input_series:
      - {series: 'granary_gateway_requests_total{job="gateway", instance="a", caller="erp", lane="signing", status="403", result="not-granted"}', values: 0+7x20 140x19}
      - {series: 'granary_gateway_requests_total{job="gateway", instance="b", caller="erp", lane="signing", status="403", result="not-granted"}', values: 0+5x40}
    alert_rule_test:
      - {alertname: GranaryGatewayTurnsCallerAway, eval_time: 10m}
      - alertname: GranaryGatewayTurnsCallerAway
        eval_time: 19m
        exp_alerts:
          - exp_labels: {severity: ticket, instance: a, caller: erp, result: not-granted}
            exp_annotations:
              summary: "a keeps answering erp with not-granted."
              runbook: docs/operations.md#gateway-turns-a-caller-away
      - {alertname: GranaryGatewayTurnsCallerAway, eval_time: 30m}

  - name: a gateway's disk refuses one line of its log
    interval: 1m
    input_series:
      - {series: 'granary_gateway_access_log_failures_total{job="gateway", instance="a"}', values: 0x9 1x19}
    alert_rule_test:
      - {alertname: GranaryGatewayLogFailing, eval_time: 9m}
      - alertname: GranaryGatewayLogFailing
        eval_time: 10m
        exp_alerts:
          - exp_labels: {severity: page, job: gateway, instance: a}
            exp_annotations:
              summary: "The gateway a cannot write its access log."
              runbook: docs/operations.md#gateway-log-failing
      - {alertname: GranaryGatewayLogFailing, eval_time: 20m}

  - name: a certificate comes within 14 days of its end, and is renewed
    interval: 1m
    input_series:
      - {series: 'granary_gateway_certificate_expiry_seconds{job="gateway", instance="a"}', values: 1210200x19 9000000x9}
    alert_rule_test:
      - {alertname: GranaryGatewayCertificateExpiring, eval_time: 10m}
      - alertname: GranaryGatewayCertificateExpiring
        eval_time: 11m
        exp_alerts:
          - exp_labels: {severity: ticket, job: gateway, instance: a}
            exp_annotations:
              summary: "The TLS certificate of a ends within 14 days."
              runbook: docs/operations.md#gateway-certificate-expiring
      - {alertname: GranaryGatewayCertificateExpiring, eval_time: 20m}
