groups:
  - name: folkring
    rules:
      - alert: FolkringNoLeader
        expr: (max(folkring_cluster_leaders) or vector(0)) == 0
        for: 30s
        labels: { severity: critical }
        annotations: { summary: "No sequencer leader is reachable, so nothing clears. Run `folkring cluster status`." }
      - alert: FolkringShardsRefuseWrites
        expr: max(folkring_cluster_state{state="refusing_writes"}) == 1
        for: 30s
        labels: { severity: critical }
        annotations: { summary: "A shard is full or fenced. `folkring cluster status` names its machines." }
      - alert: FolkringClusterProblem
        expr: max(folkring_cluster_problems) > 0
        for: 3m
        labels: { severity: warning }
        annotations: { summary: "`folkring cluster status` reports {{ $value }} problems." }
      - alert: FolkringDiskLow
        expr: min by (machine_id, host) (folkring_disk_free_bytes) < 2 * 2^30
        for: 1m
        labels: { severity: critical }
        annotations: { summary: "Machine {{ $labels.machine_id }} ({{ $labels.host }}) has {{ $value | humanize1024 }}B free." }
      - alert: FolkringDiskFilling
        expr: min by (machine_id, host) (folkring_disk_full_in_seconds) < 3 * 86400
        for: 5m
        labels: { severity: warning }
        annotations:
          summary: "The disk of machine {{ $labels.machine_id }} ({{ $labels.host }}) will be full in {{ $value | humanizeDuration }}."
      - alert: FolkringCpuBusy
        expr: max by (machine_id, host) (avg_over_time(folkring_cpu_load_ratio[5m])) > 0.7
        for: 10m
        labels: { severity: warning }
        annotations: { summary: "Machine {{ $labels.machine_id }} ({{ $labels.host }}) is {{ $value | humanizePercentage }} busy." }
      # This suits a daily backup. With `backup --follow`, lower it to a few intervals.
      - alert: FolkringBackupOld
        expr: min(folkring_backup_age_seconds) > 25 * 3600
        for: 10m
        labels: { severity: warning }
        annotations: { summary: "The cluster has no recent backup. Check `folkring backup`." }
      - alert: FolkringNodeUnhealthy
        expr: count by (machine_id) (max by (machine_id, node_id) (folkring_node_healthy) == 0)
        for: 3m
        labels: { severity: warning }
        annotations: { summary: "{{ $value }} nodes of machine {{ $labels.machine_id }} are down or catching up." }
      - alert: FolkringArchiveFailing
        expr: max(folkring_role_value{role="shard",name="shard_archive_failing"}) > 0
        for: 5m
        labels: { severity: warning }
        annotations: { summary: "{{ $value }} shard replicas cannot use the history archive. Their logs say why." }
      - alert: FolkringGatewayUnavailable
        expr: up{job="folkring-gateways"} == 0 or folkring_ready == 0
        for: 1m
        labels: { severity: warning }
        annotations: { summary: "Gateway {{ $labels.instance }} is down or does not receive the log." }
      - alert: FolkringClearingSlow
        expr: >
          histogram_quantile(0.99, sum by (le) (
            rate(folkring_write_duration_seconds_bucket{operation="propose",outcome="COMMITTED"}[2m]))) > 0.05
        for: 5m
        labels: { severity: warning }
        annotations: { summary: "The p99 latency of cleared loops is {{ $value | humanizeDuration }}." }
      - alert: FolkringWritesRefused
        expr: >
          (sum(rate(folkring_undecoded_refusals_total[2m]))
            + (sum(rate(folkring_writes_total{outcome=~"REFUSED|UNKNOWN",reason!="FUTURE_VERSION"}[2m])) or vector(0)))
            / (sum(rate(folkring_undecoded_refusals_total[2m])) + sum(rate(folkring_writes_total[2m]))) > 0.01
        for: 3m
        labels: { severity: warning }
        annotations: { summary: "{{ $value | humanizePercentage }} of writes are refused or time out." }
      - alert: FolkringFleetLagging
        expr: >
          max by (subject) (folkring_cluster_fleet_feed_lag_revisions)
            > 100 + 10 * scalar(max(rate(folkring_transactions_total[2m])))
        for: 2m
        labels: { severity: info }
        annotations: { summary: "Fleet {{ $labels.subject }} is more than 10 s behind the feed." }
