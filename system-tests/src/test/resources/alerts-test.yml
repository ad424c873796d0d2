# For "promtool test rules". Each alert has one series that must fire, and others that must not.
rule_files: [../../../../distribution/config/alerts.yml]
tests:
  - interval: 1m
    input_series:
      - {series: 'seglog_throttle_seconds_total{instance="a",principal="payments",quota="write.rate"}', values: 0+20x30}
      - {series: 'seglog_throttle_seconds_total{instance="b",principal="payments",quota="write.rate"}', values: 0+20x30}
      - {series: 'seglog_throttle_seconds_total{instance="a",principal="bursts",quota="write.rate"}', values: 0+2x30}
      - {series: 'seglog_group_lag_records{instance="a",group="stopped"}', values: 6000+0x30}
      - {series: 'seglog_group_lag_records{instance="b",group="stopped"}', values: 6000+0x30}
      - {series: 'seglog_group_lag_records{instance="a",group="catching-up"}', values: 900000-1000x30}
      - {series: 'seglog_group_lag_records{instance="a",group="near"}', values: 100+10x30}
      - {series: 'seglog_append_duration_seconds_bucket{instance="a",le="0.008"}', values: 0+100x30}
      - {series: 'seglog_append_duration_seconds_bucket{instance="a",le="+Inf"}', values: 0+100x30}
      - {series: 'seglog_append_duration_seconds_bucket{instance="b",le="0.008"}', values: 0+100x30}
      - {series: 'seglog_append_duration_seconds_bucket{instance="b",le="+Inf"}', values: 0+100x30}
      - {series: 'seglog_append_duration_seconds_bucket{instance="idle",le="0.008"}', values: 0+0x30}
      - {series: 'seglog_append_duration_seconds_bucket{instance="idle",le="+Inf"}', values: 0+0x30}
      - {series: 'seglog_append_duration_seconds_bucket{instance="slow",le="0.512"}', values: 0+50x30}
      - {series: 'seglog_append_duration_seconds_bucket{instance="slow",le="+Inf"}', values: 0+100x30}
    alert_rule_test:
      - eval_time: 30m
        alertname: SeglogTeamThrottled
        exp_alerts:
          - exp_labels: {severity: warning, principal: payments, quota: write.rate}
            exp_annotations: {summary: payments waits for its quota write.rate.}
      - eval_time: 30m
        alertname: SeglogGroupLagging
        exp_alerts:
          - exp_labels: {severity: warning, group: stopped}
            exp_annotations: {summary: "Group stopped is 12000 records behind, and does not catch up."}
      - eval_time: 30m
        alertname: SeglogSlowBroker
        exp_alerts:
          - exp_labels: {severity: warning, instance: slow}
            exp_annotations: {summary: "The p99 of appends on slow is 512ms, over three times the median of the brokers."}
