# Prometheus alert rules for one cluster. Scrape each node's metrics_address in a job whose name
# starts with pennon.
groups:
  - name: pennon
    rules:
      - alert: PennonNodeDown
        expr: up{job=~"pennon.*"} == 0
        for: 2m
        labels: {severity: warning}
        annotations: {summary: "{{ $labels.instance }} does not answer its scrapes."}
      - alert: PennonNodeNotReady
        expr: pennon_ready == 0
        for: 2m
        labels: {severity: warning}
        annotations: {summary: "{{ $labels.instance }} is not ready. Its log says what it waits for."}
      - alert: PennonNoLeader
        expr: sum(pennon_catalog_is_leader) != 1
        for: 1m
        labels: {severity: critical}
        annotations: {summary: "The catalog has no single leader, so commits and reads of the latest version are refused."}
      - alert: PennonOwnershipLeaseExpired
        expr: pennon_catalog_ownership_lease_seconds == 0 and pennon_catalog_is_leader == 1 and pennon_catalog_tables > 0
        for: 1m
        labels: {severity: critical}
        annotations: {summary: "The leader cannot confirm that it owns the bucket, so commits are refused."}
      - alert: PennonTaskFailed
        expr: increase(pennon_task_failures_total[10m]) > 0
        labels: {severity: warning}
        annotations: {summary: "The task {{ $labels.task }} of {{ $labels.instance }} has ended. See its log."}
      - alert: PennonVoterDamaged
        expr: pennon_raft_damaged == 1
        for: 5m
        labels: {severity: warning}
        annotations: {summary: "{{ $labels.instance }} has found its disk empty or corrupt, and has not caught up."}
      - alert: PennonSlowLogSync
        expr: histogram_quantile(0.99, sum by (instance, le) (rate(pennon_raft_log_sync_seconds_bucket[5m]))) > 0.01
        for: 10m
        labels: {severity: warning}
        annotations: {summary: "The disk of {{ $labels.instance }} delays every commit."}
      - alert: PennonArchiveLag
        expr: max(pennon_archive_lag_seconds) > 120
        for: 5m
        labels: {severity: critical}
        annotations: {summary: "A loss of every catalog disk would lose {{ $value }} s of commits."}
      - alert: PennonSlowFetches
        expr: histogram_quantile(0.99, sum by (instance, le) (rate(pennon_fetch_seconds_bucket{caller="client"}[5m]))) > 0.015
        for: 5m
        labels: {severity: warning}
        annotations: {summary: "The p99 of fetches on {{ $labels.instance }} is over 15 ms. pennon_fetch_stage_seconds shows why."}
      - alert: PennonColdNode
        expr: rate(pennon_fetch_misses_total[5m]) > 0.01 * rate(pennon_fetches_total[5m])
        for: 10m
        labels: {severity: warning}
        annotations: {summary: "Over 1% of the fetches on {{ $labels.instance }} miss the cache. pennon top shows the tables."}
      - alert: PennonFetchesRefused
        expr: rate(pennon_refused_fetches_total[5m]) > 0
        for: 5m
        labels: {severity: warning}
        annotations: {summary: "{{ $labels.instance }} is overloaded. pennon top shows the busiest tables."}
      - alert: PennonSlowDisk
        expr: histogram_quantile(0.99, sum by (instance, le) (rate(pennon_cache_disk_read_seconds_bucket[5m]))) > 0.01
        for: 5m
        labels: {severity: warning}
        annotations: {summary: "The p99 of disk reads on {{ $labels.instance }} is over 10 ms."}
      - alert: PennonDiskErrors
        expr: increase(pennon_cache_disk_errors_total[10m]) > 0
        labels: {severity: warning}
        annotations: {summary: "The cache disk of {{ $labels.instance }} has failed a read or a write."}
      - alert: PennonStoreThrottling
        expr: rate(pennon_store_throttled_total[5m]) > 0.01 * rate(pennon_store_requests_total[5m])
        for: 10m
        labels: {severity: warning}
        annotations: {summary: "The store throttles {{ $labels.instance }}. Its log names the key prefixes."}
      - alert: PennonStoreFailures
        expr: rate(pennon_store_failures_total[5m]) > 0.05 * rate(pennon_store_requests_total[5m])
        for: 5m
        labels: {severity: warning}
        annotations: {summary: "Over 5% of the store requests of {{ $labels.instance }} fail."}
      - alert: PennonCredentialRefreshFails
        expr: rate(pennon_store_credential_failures_total[1m]) > 0
        for: 1m
        labels: {severity: critical}
        annotations: {summary: "{{ $labels.instance }} cannot refresh the credentials of the store, which expire within minutes."}
      - alert: PennonTlsReloadFails
        expr: rate(pennon_tls_reload_failures_total[5m]) > 0
        for: 10m
        labels: {severity: warning}
        annotations: {summary: "{{ $labels.instance }} cannot load its TLS files, and would not start again."}
      - alert: PennonJobsFailing
        expr: pennon_failing_jobs > 0
        for: 15m
        labels: {severity: warning}
        annotations: {summary: "Background jobs of {{ $labels.instance }} keep failing. pennon status lists them."}
      - alert: PennonTableForked
        expr: pennon_forked_tables > 0
        labels: {severity: critical}
        annotations: {summary: "A writer has bypassed Pennon and committed to a table in the bucket."}
      - alert: PennonUpgradeNotFinalized
        expr: min(pennon_max_cluster_version) > max(pennon_cluster_version)
        for: 7d
        labels: {severity: info}
        annotations: {summary: "Every node runs a new release. Run pennon upgrade finalize."}
