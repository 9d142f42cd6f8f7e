# Prometheus rules for nodes and mounts. docs/monitoring.md has a runbook for each alert.
groups:
  - name: quorumfs
    rules:
      - alert: QuorumfsBackfillLate
        expr: max(quorumfs_backfill_oldest_age_seconds) > 300
        for: 30s
        labels: {severity: critical}
        annotations:
          summary: A write has lacked shards for {{ $value | humanizeDuration }}; the limit is 10 minutes
      - alert: QuorumfsRedundancyLow
        expr: max(quorumfs_most_missing_shards) >= 3
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: Some data lacks {{ $value }} of 14 shards
      - alert: QuorumfsDataUnavailable
        expr: sum(quorumfs_unavailable_segments) > 0
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: '{{ $value }} segments have data on fewer than 10 reachable nodes'
      - alert: QuorumfsRedundancyUnknown
        expr: sum(max by (partition) (quorumfs_redundancy_known)) < max(quorumfs_controller_partitions) or absent(quorumfs_redundancy_known > 0)
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: The redundancy of some data is unknown
      - alert: QuorumfsGroupLeaderless
        expr: sum(quorumfs_raft_leaders) < max(quorumfs_controller_partitions) + 1 or absent(quorumfs_raft_leaders > 0) or min_over_time(quorumfs_raft_leaderless_replicas[1m]) > 0
        for: 30s
        labels: {severity: critical}
        annotations:
          summary: A metadata partition or the controller has no leader
      - alert: QuorumfsCommittedChangesLost
        expr: quorumfs_raft_conflicting_replicas > 0
        labels: {severity: critical}
        annotations:
          summary: '{{ $labels.instance }} has committed metadata that its leader lacks'
      - alert: QuorumfsNodeDown
        expr: max(quorumfs_controller_nodes{state!="up"}) > 0
        for: 2m
        labels: {severity: warning}
        annotations:
          summary: Nodes are down or dead
      - alert: QuorumfsNodeSlow
        expr: sum(increase(quorumfs_client_slow_nodes_total[5m])) > 10
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: Mounts keep finding storage nodes that are slower than their peers
      - alert: QuorumfsDiskFailed
        expr: quorumfs_storage_failed_disks > 0 or quorumfs_raft_disk_failed > 0
        labels: {severity: warning}
        annotations:
          summary: '{{ $labels.instance }} has stopped using a disk'
      - alert: QuorumfsParityMismatch
        expr: increase(quorumfs_storage_parity_mismatches_total[1h]) > 0
        labels: {severity: warning}
        annotations:
          summary: '{{ $labels.instance }} has found shards that disagree despite valid checksums'
      - alert: QuorumfsVolumeNearByteLimit
        expr: max by (volume_id, path) (quorumfs_volume_used_bytes >= 0.9 * quorumfs_volume_limit_bytes)
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: 'The volume {{ $labels.path }} uses at least 90% of its byte limit'
      - alert: QuorumfsVolumeNearInodeLimit
        expr: max by (volume_id, path) (quorumfs_volume_used_inodes >= 0.9 * quorumfs_volume_limit_inodes)
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: 'The volume {{ $labels.path }} uses at least 90% of its inode limit'
      - alert: QuorumfsSnapshotOverdue
        expr: max by (volume_id, path) (time() - quorumfs_volume_newest_snapshot_time_seconds > (quorumfs_volume_snapshot_interval_seconds > 0))
        for: 15m
        labels: {severity: warning}
        annotations:
          summary: 'The scheduled snapshot of the volume {{ $labels.path }} is overdue'
      - alert: QuorumfsSnapshotDamaged
        expr: max by (volume_id, path) (quorumfs_volume_damaged_snapshots) > 0
        labels: {severity: warning}
        annotations:
          summary: 'A restore or recovery has damaged snapshots of the volume {{ $labels.path }}'
      - alert: QuorumfsCapacityLow
        expr: max(quorumfs_controller_writable_bytes) / max(quorumfs_controller_capacity_bytes) < 0.15
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: '{{ $value | humanizePercentage }} of the capacity can still be written'
