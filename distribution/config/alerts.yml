# Prometheus alert rules for a scrape job named "seglog". docs/operating/monitoring.md says what to do for each.
groups:
  - name: seglog
    rules:
      - record: instance:seglog_append_duration_seconds:p99
        expr: histogram_quantile(0.99, sum by (instance, le) (rate(seglog_append_duration_seconds_bucket[5m]))) > 0
      - alert: SeglogBrokerDown
        expr: up{job="seglog"} == 0
        for: 2m
        labels: {severity: warning}
        annotations: {summary: "{{ $labels.instance }} does not answer."}
      - alert: SeglogBrokerNotReady
        expr: seglog_ready == 0
        for: 5m
        labels: {severity: warning}
        annotations: {summary: "{{ $labels.instance }} has not joined or caught up."}
      - alert: SeglogShardWithoutLeader
        expr: seglog_shard_leaderless_replicas > 0
        for: 1m
        labels: {severity: critical}
        annotations: {summary: "{{ $value }} shards on {{ $labels.instance }} have no leader."}
      - alert: SeglogShardFull
        expr: seglog_shard_full_leaders > 0
        for: 1m
        labels: {severity: critical}
        annotations: {summary: "{{ $value }} shards led by {{ $labels.instance }} lack memory for new segments."}
      - alert: SeglogCleanupSuspended
        expr: seglog_shard_cleanup_suspended_replicas > 0
        for: 30m
        labels: {severity: warning}
        annotations: {summary: "{{ $value }} recovered shards on {{ $labels.instance }} apply no retention or compaction."}
      - alert: SeglogReplicasUnlisted
        expr: seglog_replicas_unlisted > 0
        labels: {severity: warning}
        annotations: {summary: "{{ $labels.instance }} keeps {{ $value }} replicas with records that a recovered shard does not serve."}
      - alert: SeglogRecoveryBlocked
        expr: seglog_replication_blocked_recoveries > 0
        for: 1m
        labels: {severity: critical}
        annotations: {summary: "{{ $value }} ranges on {{ $labels.instance }} wait for a replica."}
      - alert: SeglogUnderReplicated
        expr: sum(seglog_repair_degraded_sets) > 0
        for: 30m
        labels: {severity: warning}
        annotations: {summary: "Sealed segments have fewer than three copies."}
      - alert: SeglogTwoCopies
        expr: seglog_replication_two_copy_bytes > 0
        for: 5m
        labels: {severity: warning}
        annotations: {summary: "{{ $value }} bytes of active segments led by {{ $labels.instance }} have two copies."}
      - alert: SeglogDiskFilling
        expr: seglog_disk_free_bytes / seglog_disk_size_bytes < 0.15
        for: 10m
        labels: {severity: warning}
        annotations: {summary: "{{ $labels.instance }} has less than 15% free disk space."}
      - alert: SeglogDiskUnusable
        expr: seglog_refuses_segments == 1
        for: 2m
        labels: {severity: critical}
        annotations: {summary: "The disk of {{ $labels.instance }} is nearly full, hung or failed, or the broker accepts no new connections."}
      - alert: SeglogDataDamaged
        expr: seglog_storage_damaged_segments_total + seglog_raft_damaged_files_total > 0
        labels: {severity: warning}
        annotations: {summary: "{{ $labels.instance }} has found damaged data since it started."}
      - alert: SeglogDegradedBroker
        expr: seglog_degraded == 1
        for: 5m
        labels: {severity: warning}
        annotations: {summary: "Peers find {{ $labels.instance }} slow or unconnectable, so it leads nothing."}
      - alert: SeglogSlowDisk
        expr: histogram_quantile(0.99, rate(seglog_storage_commit_duration_seconds_bucket[5m])) > 0.025
        for: 10m
        labels: {severity: warning}
        annotations: {summary: "The p99 of synced writes on {{ $labels.instance }} exceeds 25 ms."}
      - alert: SeglogOldTransaction
        expr: seglog_replication_old_transactions + seglog_replication_unknown_transactions > 0
        for: 1m
        labels: {severity: warning}
        annotations: {summary: "A transaction holds the read_committed consumers of a range on {{ $labels.instance }}."}
      - alert: SeglogTokenKeysStale
        expr: seglog_security_jwks_stale == 1
        for: 5m
        labels: {severity: warning}
        annotations: {summary: "{{ $labels.instance }} cannot refresh the keys that sign tokens."}
      - alert: SeglogInvalidSecurityFile
        expr: seglog_security_invalid_files > 0
        for: 1m
        labels: {severity: warning}
        annotations: {summary: "{{ $labels.instance }} ignores an invalid security file, and could not start with it."}
      - alert: SeglogSlowBroker
        # The median is that of the brokers with appends, so an overload of all of them blames none.
        expr: >-
          instance:seglog_append_duration_seconds:p99 > 0.1
          and instance:seglog_append_duration_seconds:p99 > 3 * scalar(quantile(0.5, instance:seglog_append_duration_seconds:p99))
        for: 10m
        labels: {severity: warning}
        annotations: {summary: "The p99 of appends on {{ $labels.instance }} is {{ $value | humanizeDuration }}, over three times the median of the brokers."}
      - alert: SeglogTeamThrottled
        expr: sum by (principal, client_id, quota) (rate(seglog_throttle_seconds_total[5m])) > 0.5
        for: 10m
        labels: {severity: warning}
        annotations: {summary: "{{ $labels.principal }}{{ $labels.client_id }} waits for its quota {{ $labels.quota }}."}
      - alert: SeglogGroupLagging
        expr: >-
          sum by (group) (seglog_group_lag_records) > 10000
          unless sum by (group) (seglog_group_lag_records) < sum by (group) (seglog_group_lag_records offset 5m)
        for: 15m
        labels: {severity: warning}
        annotations: {summary: "Group {{ $labels.group }} is {{ $value }} records behind, and does not catch up."}
