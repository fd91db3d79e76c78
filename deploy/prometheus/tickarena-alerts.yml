# The section "Alerts" of operations.md says what to do about each.
groups:
  - name: tickarena
    rules:
      - alert: TickarenaArenasPaused
        expr: >-
          max(tickarena_partitions_without_leader and on (instance)
          tickarena_node_id{role=~"gateway|router"}) > 0 or max(tickarena_paused_arenas) > 0
        for: 5s
        labels: {severity: critical}
        annotations:
          summary: "Arenas are paused, because a partition has no leader or no majority with disk space"
      - alert: TickarenaRecoveryBlocked
        expr: max by (missing_node_id) (tickarena_recovery_blocked) == 1
        for: 5s
        labels: {severity: critical}
        annotations:
          summary: "Partitions are paused until sequencer {{ $labels.missing_node_id }} returns or is declared lost"
      - alert: TickarenaNoClusterMap
        expr: >-
          max(tickarena_partitions) == 0 or
          min(tickarena_partitions and on (instance) tickarena_node_id{role=~"gateway|router"}) == 0
        for: 30s
        labels: {severity: critical}
        annotations:
          summary: "A gateway or router, or every node, has no cluster map and so serves no arena"
      - alert: TickarenaNoGateway
        expr: absent(tickarena_node_id{role="gateway"})
        for: 15s
        labels: {severity: critical}
        annotations:
          summary: "No gateway answers scrapes, so nobody can join or use the HTTP API"
      - alert: TickarenaNoRouter
        expr: absent(tickarena_node_id{role="router"})
        for: 15s
        labels: {severity: critical}
        annotations:
          summary: "No router answers scrapes, so nobody sees an arena"
      - alert: TickarenaArenasStale
        expr: tickarena_stale_arenas > 0
        for: 30s
        labels: {severity: critical}
        annotations:
          summary: "Arenas that are stale on router {{ $labels.instance }}: {{ $value }}"
      - alert: TickarenaArenasHeld
        expr: sum by (reason) (tickarena_impaired_arenas{reason=~"waiting|starting|overloaded"}) > 0
        for: 30s
        labels: {severity: critical}
        annotations:
          summary: "Arenas that wait for simulators ({{ $labels.reason }}): {{ $value }}"
      - alert: TickarenaArenaSuspended
        expr: >-
          sum without (reason) (tickarena_impaired_arenas{reason="suspended"}) > 0 or
          sum without (event) (increase(tickarena_events_total{event="sequencer.suspension"}[1h])) > 0
        labels: {severity: critical}
        annotations:
          summary: "An arena was stopped because it crashes simulators; see the log of {{ $labels.instance }}"
      - alert: TickarenaReplicaFenced
        expr: increase(tickarena_events_total{event=~"sequencer.fence|sequencer.tie"}[1h]) > 0
        labels: {severity: warning}
        annotations:
          summary: "A replica diverged and was fenced; see the log of {{ $labels.instance }}"
      - alert: TickarenaStorageFailing
        # increase() misses what a starting node counts before its first scrape.
        expr: >-
          increase(tickarena_events_total{event=~"wal.write_failed|wal.preparation_failed|wal.damaged_block|blob.write_failed|blob.damage_detected|blob.lost|log.snapshot_failed|log.damaged_partition_file|log.unreadable_file"}[10m])
          > 0 or
          tickarena_events_total{event=~"wal.write_failed|wal.preparation_failed|wal.damaged_block|blob.write_failed|blob.damage_detected|blob.lost|log.snapshot_failed|log.damaged_partition_file|log.unreadable_file"}
          > 0 and on (instance) time() - tickarena_start_time_seconds < 600
        labels: {severity: critical}
        annotations:
          summary: "Sequencer {{ $labels.instance }} reports {{ $labels.event }}"
      - alert: TickarenaNodeDown
        expr: up{job="tickarena"} == 0
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} does not answer scrapes"
      - alert: TickarenaNodeNotReady
        expr: tickarena_ready == 0 unless tickarena_draining == 1
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} runs but is not ready"
      - alert: TickarenaNodeRestarting
        expr: changes(tickarena_start_time_seconds[15m]) > 2
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} started {{ $value }} times in 15 minutes"
      - alert: TickarenaControllerDown
        expr: max(tickarena_controller_has_leader) == 0
        for: 30s
        labels: {severity: warning}
        annotations:
          summary: "The controller has no leader"
      - alert: TickarenaLogRedundancyReduced
        expr: max(tickarena_partitions_with_unreachable_member) > 0
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: "Partitions with an unreachable member: {{ $value }}"
      - alert: TickarenaReplicaRedundancyReduced
        expr: sum(tickarena_impaired_arenas{reason="under_replicated"}) > 0
        for: 2m
        labels: {severity: warning}
        annotations:
          summary: "Arenas with fewer than three replicas: {{ $value }}"
      - alert: TickarenaFrequentElections
        expr: >-
          sum(increase(tickarena_events_total{event=~"election.leader_failed|election.leader_silent"}[5m]))
          > 0
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "Partitions keep losing their leaders"
      - alert: TickarenaNodeEvicted
        expr: tickarena_evicted == 1
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} is evicted for {{ $labels.reason }}"
      - alert: TickarenaNodeNoisy
        expr: tickarena_noisy == 1
        # One burst of stalls marks a node for 10 minutes.
        for: 12m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} keeps stalling more than its peers"
      - alert: TickarenaCommitSlow
        expr: >-
          histogram_quantile(0.99, sum by (instance, le)
          (rate(tickarena_tick_age_seconds_bucket{stage="committed"}[1m]))) > 0.016
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "The p99 commit time on {{ $labels.instance }} is {{ $value | humanizeDuration }}"
      - alert: TickarenaDeliverySlow
        expr: >-
          histogram_quantile(0.99, sum by (instance, stage, le)
          (rate(tickarena_tick_age_seconds_bucket{stage=~"written_to_.*"}[1m]))) > 0.1
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "The p99 age of ticks {{ $labels.stage }} on {{ $labels.instance }} is {{ $value | humanizeDuration }}"
      - alert: TickarenaCommandsRefused
        expr: >-
          sum by (reason)
          (rate(tickarena_commands_refused_total{reason=~"no_quorum|overloaded|unavailable"}[1m]))
          > 1
        for: 2m
        labels: {severity: warning}
        annotations:
          summary: "{{ $value | humanize }} commands per second are refused as {{ $labels.reason }}"
      - alert: TickarenaFrequentResyncs
        expr: >-
          sum by (instance)
          (rate(tickarena_events_total{event=~"router.resync|router.slow_viewer_resync|router.blocked_viewer_closed"}[1m]))
          > 5
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "Viewers of {{ $labels.instance }} fall behind {{ $value | humanize }} times per second"
      - alert: TickarenaConnectionsNearLimit
        expr: >-
          tickarena_viewers / tickarena_viewers_limit > 0.8 or tickarena_open_files /
          tickarena_open_files_limit > 0.8
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} is at {{ $value | humanizePercentage }} of its connection limit"
      - alert: TickarenaDiskFilling
        expr: >-
          tickarena_disk_available_bytes / tickarena_disk_capacity_bytes < 0.1 or
          predict_linear(tickarena_disk_available_bytes[1h], 6 * 3600) < 0
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "The disk of {{ $labels.instance }} is over 90% full, or will be full in 6 hours"
      - alert: TickarenaCertificateExpiring
        expr: tickarena_certificate_expiry_time_seconds - time() < 21 * 86400
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.key }} of {{ $labels.instance }} expires in {{ $value | humanizeDuration }}"
      - alert: TickarenaLogLinesDropped
        expr: increase(tickarena_log_lines_dropped_total[10m]) > 0
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} cannot write its log"
