# promtool test rules alerts_test.yaml
rule_files: [alerts.yaml]
tests:
  - interval: 1m
    input_series:
      - {series: 'tollgate_leading{server="1",shard="0"}', values: 1 1 0x5}
      - {series: 'tollgate_leading{server="4",shard="1"}', values: 1x6}
      - {series: 'tollgate_leading{server="7",shard="2"}', values: 1 stale}
    promql_expr_test:
      - expr: count without (alertstate, alertname, severity) (ALERTS{alertname="ShardHasNoLeader", alertstate="firing"})
        eval_time: 5m
        exp_samples: [{labels: '{shard="0"}', value: 1}, {labels: '{shard="2"}', value: 1}]

  # Shard 0's replica stays away through an election. Shard 1's is rebuilt.
  - interval: 1m
    input_series:
      - {series: 'tollgate_replicas_missing{server="1",shard="0"}', values: 1x5 0x11}
      - {series: 'tollgate_replicas_missing{server="2",shard="0"}', values: 0x5 1x11}
      - {series: 'tollgate_replicas_missing{server="4",shard="1"}', values: 0 1x11 0x4}
    promql_expr_test:
      - expr: count without (alertstate, alertname, severity) (ALERTS{alertname="ShardIsShort", alertstate="firing"})
        eval_time: 17m
        exp_samples: [{labels: '{shard="0"}', value: 1}]

  # The terminal has left again.
  - interval: 1m
    input_series:
      - {series: 'tollgate_callers_expiring{server="1"}', values: 0 1 0x10}
    promql_expr_test:
      - expr: count without (alertstate, alertname, severity) (ALERTS{alertname="TerminalCertificateExpiring", alertstate="firing"})
        eval_time: 10m
        exp_samples: [{labels: '{}', value: 1}]

  # Shard 0's witness stays away through an election. Shard 1's only restarts.
  - interval: 1m
    input_series:
      - {series: 'tollgate_witnesses_missing{server="1",shard="0"}', values: 1x5 0x6}
      - {series: 'tollgate_witnesses_missing{server="2",shard="0"}', values: 0x5 1x6}
      - {series: 'tollgate_witnesses_missing{server="4",shard="1"}', values: 0x9 1x2}
    promql_expr_test:
      - expr: count without (alertstate, alertname, severity) (ALERTS{alertname="WitnessMissing", alertstate="firing"})
        eval_time: 12m
        exp_samples: [{labels: '{shard="0"}', value: 1}]

  # Shard 0's leader is stuck. Shard 1 has one replica cut off. Shard 2 has no replica in service.
  - interval: 1m
    input_series:
      - {series: 'tollgate_log_stalled_seconds{server="1",shard="0"}', values: 0+60x5}
      - {series: 'tollgate_log_stalled_seconds{server="2",shard="0"}', values: 0x5}
      - {series: 'tollgate_log_stalled_seconds{server="4",shard="1"}', values: 0x5}
      - {series: 'tollgate_log_stalled_seconds{server="5",shard="1"}', values: 0+60x5}
      - {series: 'tollgate_log_stalled_seconds{server="7",shard="2"}', values: 0+60x5}
      - {series: 'tollgate_in_service{server="1",shard="0"}', values: 1x5}
      - {series: 'tollgate_in_service{server="2",shard="0"}', values: 1x5}
      - {series: 'tollgate_in_service{server="4",shard="1"}', values: 1x5}
      - {series: 'tollgate_in_service{server="5",shard="1"}', values: 0x5}
      - {series: 'tollgate_in_service{server="7",shard="2"}', values: 0x5}
    promql_expr_test:
      - expr: count without (alertstate, alertname, severity) (ALERTS{alertname="LogStandsStill", alertstate="firing"})
        eval_time: 5m
        exp_samples: [{labels: '{shard="0"}', value: 1}, {labels: '{shard="2"}', value: 1}]

  - interval: 1m
    input_series:
      - {series: 'up{job="tollgate",instance="a"}', values: 1 0x5}
      - {series: 'up{job="tollgate",instance="b"}', values: 1 1 1 1 0 0}
    promql_expr_test:
      - expr: count without (alertstate, alertname, severity) (ALERTS{alertname="ServerDown", alertstate="firing"})
        eval_time: 5m
        exp_samples: [{labels: '{instance="a",job="tollgate"}', value: 1}]

  - interval: 1m
    input_series:
      - {series: 'tollgate_in_service{server="1",shard="0"}', values: 0x8}
      - {series: 'tollgate_in_service{server="2",shard="0"}', values: 1x8}
    promql_expr_test:
      - expr: count without (alertstate, alertname, severity) (ALERTS{alertname="ReplicaOutOfService", alertstate="firing"})
        eval_time: 7m
        exp_samples: [{labels: '{server="1",shard="0"}', value: 1}]

  - interval: 1m
    input_series:
      - {series: 'tollgate_health_problems{server="1",shard="0"}', values: 1x6}
      - {series: 'tollgate_health_problems{server="2",shard="0"}', values: 1 0x5}
    promql_expr_test:
      - expr: count without (alertstate, alertname, severity) (ALERTS{alertname="ServerUnhealthy", alertstate="firing"})
        eval_time: 5m
        exp_samples: [{labels: '{server="1",shard="0"}', value: 1}]

  - interval: 1m
    input_series:
      - {series: 'tollgate_applied_index{server="1",shard="0"}', values: 0+10x10}
      - {series: 'tollgate_applied_index{server="2",shard="0"}', values: 0+1000x10}
      - {series: 'tollgate_applied_index{server="3",shard="0"}', values: 0+990x10}
    promql_expr_test:
      - expr: count without (alertstate, alertname, severity) (ALERTS{alertname="ReplicaLagging", alertstate="firing"})
        eval_time: 10m
        exp_samples: [{labels: '{server="1",shard="0"}', value: 1}]

  - interval: 1m
    input_series:
      - {series: 'tollgate_term{server="1",shard="0"}', values: 1+1x15}
      - {series: 'tollgate_term{server="4",shard="1"}', values: 1x7 2x7}
    promql_expr_test:
      - expr: count without (alertstate, alertname, severity) (ALERTS{alertname="FrequentElections", alertstate="firing"})
        eval_time: 15m
        exp_samples: [{labels: '{shard="0"}', value: 1}]

  - interval: 1m
    input_series:
      - {series: 'tollgate_wait_seconds_bucket{le="0.2"}', values: 0+90x10}
      - {series: 'tollgate_wait_seconds_bucket{le="0.5"}', values: 0+100x10}
      - {series: 'tollgate_wait_seconds_bucket{le="+Inf"}', values: 0+100x10}
    promql_expr_test:
      - expr: count without (alertstate, alertname, severity) (ALERTS{alertname="SlowPayments", alertstate="firing"})
        eval_time: 10m
        exp_samples: [{labels: '{}', value: 1}]

  - interval: 1m
    input_series:
      - {series: 'tollgate_shed_total{server="1",shard="0"}', values: 0+8x10} # neither is enough alone
      - {series: 'tollgate_leader_shed_total{server="1",shard="0"}', values: 0+8x10}
      - {series: 'tollgate_requests_total{server="1",shard="0"}', values: 0+1000x10}
    promql_expr_test:
      - expr: count without (alertstate, alertname, severity) (ALERTS{alertname="Shedding", alertstate="firing"})
        eval_time: 10m
        exp_samples: [{labels: '{}', value: 1}]

  - interval: 1m
    input_series:
      - {series: 'tollgate_over_budget_total{server="1",shard="0"}', values: 0+600x15}
    promql_expr_test:
      - expr: count without (alertstate, alertname, severity) (ALERTS{alertname="OverBudget", alertstate="firing"})
        eval_time: 15m
        exp_samples: [{labels: '{shard="0"}', value: 1}]

  - interval: 1m
    input_series:
      - {series: 'tollgate_aborted_total{server="1",shard="0"}', values: 0+20x15}
      - {series: 'tollgate_committed_total{server="1",shard="0"}', values: 0+80x15}
    promql_expr_test:
      - expr: count without (alertstate, alertname, severity) (ALERTS{alertname="ManyAborts", alertstate="firing"})
        eval_time: 15m
        exp_samples: [{labels: '{}', value: 1}]

  - interval: 1m
    input_series:
      - {series: 'tollgate_open_payments{server="1",shard="0"}', values: 300000x8}
      - {series: 'tollgate_open_payments{server="4",shard="1"}', values: 500x8}
    promql_expr_test:
      - expr: count without (alertstate, alertname, severity) (ALERTS{alertname="PaymentsPilingUp", alertstate="firing"})
        eval_time: 7m
        exp_samples: [{labels: '{shard="0"}', value: 1}]

  - interval: 1m
    input_series:
      - {series: 'tollgate_decide_overrun_max_seconds{server="1",shard="0"}', values: 1x12 7x3}
      - {series: 'tollgate_decide_overrun_max_seconds{server="4",shard="1"}', values: 7x16}
    promql_expr_test:
      - expr: count without (alertstate, alertname, severity) (ALERTS{alertname="LateDecisions", alertstate="firing"})
        eval_time: 15m
        exp_samples: [{labels: '{server="1",shard="0"}', value: 1}]

  - interval: 1m
    input_series:
      - {series: 'tollgate_disk_free_bytes{server="1",shard="0"}', values: 5000-10x40}
      - {series: 'tollgate_disk_free_bytes{server="4",shard="1"}', values: 5000-1x40}
    promql_expr_test:
      - expr: count without (alertstate, alertname, severity) (ALERTS{alertname="DiskFilling", alertstate="firing"})
        eval_time: 40m
        exp_samples: [{labels: '{server="1",shard="0"}', value: 1}]

  - interval: 1m
    input_series:
      - {series: 'tollgate_disk_full_in_seconds{server="1",shard="0"}', values: 60 0 0}
      - {series: 'tollgate_disk_full_in_seconds{server="2",shard="0"}', values: -1 -1 9000}
      - {series: 'tollgate_disk_full_refusals_total{server="4",shard="1"}', values: 0 0 7}
      - {series: 'tollgate_disk_full_refusals_total{server="5",shard="1"}', values: 7 7 7}
    promql_expr_test:
      - expr: count without (alertstate, alertname, severity) (ALERTS{alertname="DiskNearlyFull", alertstate="firing"})
        eval_time: 2m
        exp_samples: [{labels: '{server="1",shard="0"}', value: 1}, {labels: '{server="4",shard="1"}', value: 1}]

  - interval: 1m
    input_series:
      - {series: 'tollgate_archive_failures_total{server="1",shard="0"}', values: 0 0 1x8}
      - {series: 'tollgate_archive_failures_total{server="2",shard="0"}', values: 3x10}
      - {series: 'tollgate_segments_unarchived{server="4",shard="1"}', values: 3x10}
      - {series: 'tollgate_segments_unarchived{server="7",shard="2"}', values: 1x10}
    promql_expr_test:
      - expr: count without (alertstate, alertname, severity) (ALERTS{alertname="ArchiveFailing", alertstate="firing"})
        eval_time: 9m
        exp_samples: [{labels: '{server="1",shard="0"}', value: 1}, {labels: '{server="4",shard="1"}', value: 1}]

  - interval: 1m
    input_series:
      - {series: 'process_open_fds{job="tollgate"}', values: 900x8}
      - {series: 'process_max_fds{job="tollgate"}', values: 1000x8}
    promql_expr_test:
      - expr: count without (alertstate, alertname, severity) (ALERTS{alertname="RunningOutOfDescriptors", alertstate="firing"})
        eval_time: 7m
        exp_samples: [{labels: '{job="tollgate"}', value: 1}]

  - interval: 1m
    input_series:
      - {series: 'tollgate_certificate_expiry_timestamp_seconds{server="1",shard="0"}', values: 86400x2}
      - {series: 'tollgate_certificate_expiry_timestamp_seconds{server="4",shard="1"}', values: 8640000x2}
    promql_expr_test:
      - expr: count without (alertstate, alertname, severity) (ALERTS{alertname="CertificateExpiring", alertstate="firing"})
        eval_time: 1m
        exp_samples: [{labels: '{server="1",shard="0"}', value: 1}]

  - interval: 1m
    input_series:
      - {series: 'tollgate_diverged{server="1",shard="0"}', values: 0 1 0x10}
      - {series: 'tollgate_diverged{server="2",shard="0"}', values: 0x12}
    promql_expr_test:
      - expr: count without (alertstate, alertname, severity) (ALERTS{alertname="ReplicaDiverged", alertstate="firing"})
        eval_time: 10m
        exp_samples: [{labels: '{server="1",shard="0"}', value: 1}]

  # One server has the new release from the start, and the upgrade is finished after 170 hours.
  - interval: 30m
    input_series:
      - {series: 'tollgate_newest_version{server="1",shard="0"}', values: 2x350}
      - {series: 'tollgate_version{server="1",shard="0"}', values: 1x339 2x10}
    promql_expr_test:
      - expr: count(ALERTS{alertname="UpgradeUnfinished", alertstate="firing"})
        eval_time: 167h
        exp_samples: []
      - expr: count(ALERTS{alertname="UpgradeUnfinished", alertstate="firing"})
        eval_time: 169h
        exp_samples: [{labels: '{}', value: 1}]
      - expr: count(ALERTS{alertname="UpgradeUnfinished", alertstate="firing"})
        eval_time: 171h
        exp_samples: []

  - interval: 1m
    input_series:
      - {series: 'tollgate_authentication_failures_total{server="1",shard="0",port="door",reason="foreign"}', values: 0+9x20}
      - {series: 'tollgate_authentication_failures_total{server="1",shard="0",port="peer",reason="revoked"}', values: 0x9 1x10}
      - {series: 'tollgate_trust_version{server="1",shard="0"}', values: 1x20}
      - {series: 'tollgate_trust_version{server="2",shard="0"}', values: 2x20}
    promql_expr_test:
      - expr: count by (reason) (ALERTS{alertname="AuthenticationFailing", alertstate="firing"})
        eval_time: 12m
        exp_samples: [{labels: '{reason="revoked"}', value: 1}]
      - expr: count(ALERTS{alertname="TrustDiffers", alertstate="firing"})
        eval_time: 12m
        exp_samples: []
      - expr: count(ALERTS{alertname="TrustDiffers", alertstate="firing"})
        eval_time: 18m
        exp_samples: [{labels: '{}', value: 1}]

  # Shard 0 has a replica that lags, and an empty one. Shard 1 ships nothing, shard 2 has no backup, and shard 3 has no place for one.
  - interval: 1m
    input_series:
      - {series: 'tollgate_restorable_age_seconds{server="1",shard="0"}', values: 1x5}
      - {series: 'tollgate_restorable_age_seconds{server="2",shard="0"}', values: 0+60x5}
      - {series: 'tollgate_restorable_age_seconds{server="3",shard="0"}', values: -0.001x5}
      - {series: 'tollgate_restorable_age_seconds{server="4",shard="1"}', values: 0+60x5}
      - {series: 'tollgate_restorable_age_seconds{server="7",shard="2"}', values: -0.001x5}
      - {series: 'tollgate_restorable_age_seconds{server="10",shard="3"}', values: -0.001x5}
      - {series: 'tollgate_backup_place{server="1",shard="0"}', values: 1x5}
      - {series: 'tollgate_backup_place{server="7",shard="2"}', values: 1x5}
      - {series: 'tollgate_backup_place{server="10",shard="3"}', values: 0x5}
    promql_expr_test:
      - expr: count without (alertstate, alertname, severity) (ALERTS{alertname="BackupBehind", alertstate="firing"})
        eval_time: 5m
        exp_samples: [{labels: '{shard="1"}', value: 1}, {labels: '{shard="2"}', value: 1}]
