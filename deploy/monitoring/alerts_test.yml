# promtool test rules alerts_test.yml
rule_files: [alerts.yml]
tests:
  - name: only the node with the slow disk and the node with misses are reported
    interval: 1m
    input_series:
      - {series: 'pennon_cache_disk_read_seconds_bucket{instance="a",le="0.01"}', values: 0+900x20}
      - {series: 'pennon_cache_disk_read_seconds_bucket{instance="a",le="0.05"}', values: 0+1000x20}
      - {series: 'pennon_cache_disk_read_seconds_bucket{instance="a",le="+Inf"}', values: 0+1000x20}
      - {series: 'pennon_cache_disk_read_seconds_bucket{instance="b",le="0.01"}', values: 0+1000x20}
      - {series: 'pennon_cache_disk_read_seconds_bucket{instance="b",le="+Inf"}', values: 0+1000x20}
      - {series: 'pennon_fetches_total{instance="a"}', values: 0+1000x20}
      - {series: 'pennon_fetch_misses_total{instance="a"}', values: 0+5x20}
      - {series: 'pennon_fetches_total{instance="b"}', values: 0+1000x20}
      - {series: 'pennon_fetch_misses_total{instance="b"}', values: 0+50x20}
    alert_rule_test:
      - alertname: PennonSlowDisk
        eval_time: 15m
        exp_alerts:
          - exp_labels: {severity: warning, instance: a}
            exp_annotations: {summary: The p99 of disk reads on a is over 10 ms.}
      - alertname: PennonColdNode
        eval_time: 15m
        exp_alerts:
          - exp_labels: {severity: warning, instance: b}
            exp_annotations: {summary: Over 1% of the fetches on b miss the cache. pennon top shows the tables.}
  - name: a follower without the lease is not reported
    interval: 1m
    input_series:
      - {series: 'pennon_catalog_ownership_lease_seconds{instance="a"}', values: 0x5}
      - {series: 'pennon_catalog_is_leader{instance="a"}', values: 0x5}
      - {series: 'pennon_catalog_tables{instance="a"}', values: 7x5}
    alert_rule_test:
      - {alertname: PennonOwnershipLeaseExpired, eval_time: 4m, exp_alerts: []}
      - alertname: PennonNoLeader
        eval_time: 4m
        exp_alerts:
          - exp_labels: {severity: critical}
            exp_annotations: {summary: "The catalog has no single leader, so commits and reads of the latest version are refused."}
