# Each alert has an entry in docs/runbook.md. A page needs someone now; a ticket can wait for the morning.
groups:
  - name: tollgate
    rules:
      - alert: ShardHasNoLeader
        expr: max by (shard) (tollgate_leading) == 0
          or (max by (shard) (max_over_time(tollgate_leading[1h])) unless max by (shard) (tollgate_leading))
        for: 20s
        labels: {severity: page}
        annotations:
          summary: "Shard {{ $labels.shard }} has no leader, so its payments are refused."
          runbook: docs/runbook.md#shardhasnoleader

      # One replica that is out of service may only be behind. If all of them see it, no leader is getting anything done.
      - alert: LogStandsStill
        expr: max by (shard) (tollgate_log_stalled_seconds and tollgate_in_service == 1) > 0
          or min by (shard) (tollgate_log_stalled_seconds) > 0
        for: 20s
        labels: {severity: page}
        annotations:
          summary: "Shard {{ $labels.shard }} has applied no entry for {{ $value | humanizeDuration }}, though work waits."
          runbook: docs/runbook.md#logstandsstill

      - alert: ServerDown
        expr: up{job="tollgate"} == 0
        for: 2m
        labels: {severity: page}
        annotations:
          summary: "{{ $labels.instance }} does not answer. Its shards have less to spare."
          runbook: docs/runbook.md#serverdown

      - alert: ReplicaOutOfService
        expr: tollgate_in_service == 0
        for: 5m
        labels: {severity: page}
        annotations:
          summary: "Server {{ $labels.server }} runs, but does not count towards the majority of shard {{ $labels.shard }}."
          runbook: docs/runbook.md#replicaoutofservice

      # It leaves a repair five minutes, and fires even if Prometheus has stopped asking the server that is gone.
      - alert: ShardIsShort
        expr: max by (shard) (tollgate_replicas_missing) > 0
        for: 15m
        labels: {severity: page}
        annotations:
          summary: "Shard {{ $labels.shard }} lacks {{ $value }} of its replicas. `tollgate status` gives the remedy."
          runbook: docs/runbook.md#shardisshort

      - alert: WitnessMissing
        expr: max by (shard) (tollgate_witnesses_missing) > 0
        for: 10m
        labels: {severity: ticket}
        annotations:
          summary: "Shard {{ $labels.shard }} lacks {{ $value }} of its witnesses, and needs most of them if a replica fails."
          runbook: docs/runbook.md#witnessmissing

      - alert: ServerUnhealthy
        expr: tollgate_health_problems > 0
        for: 2m
        labels: {severity: page}
        annotations:
          summary: "Server {{ $labels.server }} reports a health problem. `tollgate status` says which."
          runbook: docs/runbook.md#serverunhealthy

      # It stays for an hour, since a restart clears the metric until the next comparison.
      - alert: ReplicaDiverged
        expr: max_over_time(tollgate_diverged[1h]) > 0
        labels: {severity: page}
        annotations:
          summary: "Server {{ $labels.server }} and a leader of shard {{ $labels.shard }} have applied the same log differently."
          runbook: docs/runbook.md#replicadiverged

      # The window bridges restarts and missed scrapes, which would begin the week again.
      - alert: UpgradeUnfinished
        expr: max(last_over_time(tollgate_newest_version[1h])) > min(last_over_time(tollgate_version[1h]) > 0)
        for: 7d
        labels: {severity: ticket}
        annotations:
          summary: "A release with version {{ $value }} has run for a week, and the cluster is not yet at that version."
          runbook: docs/runbook.md#upgradeunfinished

      - alert: ReplicaLagging
        expr: max by (shard) (tollgate_applied_index offset 1m) > on (shard) group_right tollgate_applied_index
        for: 5m
        labels: {severity: ticket}
        annotations:
          summary: "Server {{ $labels.server }} is more than a minute behind its shard."
          runbook: docs/runbook.md#replicalagging

      - alert: FrequentElections
        expr: max by (shard) (delta(tollgate_term[15m])) > 6
        labels: {severity: ticket}
        annotations:
          summary: "Shard {{ $labels.shard }} keeps changing its leader."
          runbook: docs/runbook.md#frequentelections

      - alert: SlowPayments
        expr: histogram_quantile(0.99, sum by (le) (rate(tollgate_wait_seconds_bucket[2m]))) > 0.2
        for: 5m
        labels: {severity: page}
        annotations:
          summary: "One payment in a hundred waits more than {{ $value | humanizeDuration }}."
          runbook: docs/runbook.md#slowpayments

      - alert: Shedding
        expr: (sum(rate(tollgate_shed_total[2m])) + sum(rate(tollgate_leader_shed_total[2m]))) / sum(rate(tollgate_requests_total[2m])) > 0.01
        for: 5m
        labels: {severity: page}
        annotations:
          summary: "{{ $value | humanizePercentage }} of requests are refused as overloaded. `tollgate top` says whose."
          runbook: docs/runbook.md#shedding

      - alert: OverBudget
        expr: sum by (shard) (rate(tollgate_over_budget_total[5m])) > 1
        for: 10m
        labels: {severity: ticket}
        annotations:
          summary: "Shard {{ $labels.shard }} refuses calls whose deposits cannot be paid. `tollgate top --by kept-bytes` says whose."
          runbook: docs/runbook.md#overbudget

      - alert: ManyAborts
        expr: sum(rate(tollgate_aborted_total[5m])) / sum(rate(tollgate_committed_total[5m]) + rate(tollgate_aborted_total[5m])) > 0.1
        for: 10m
        labels: {severity: ticket}
        annotations:
          summary: "{{ $value | humanizePercentage }} of payments abort."
          runbook: docs/runbook.md#manyaborts

      - alert: PaymentsPilingUp
        expr: max by (shard) (tollgate_open_payments) > 200000
        for: 5m
        labels: {severity: ticket}
        annotations:
          summary: "Shard {{ $labels.shard }} has {{ $value | humanize }} open payments."
          runbook: docs/runbook.md#paymentspilingup

      - alert: LateDecisions
        expr: tollgate_decide_overrun_max_seconds > 5 and delta(tollgate_decide_overrun_max_seconds[10m]) > 0
        labels: {severity: ticket}
        annotations:
          summary: "Shard {{ $labels.shard }} settled a payment {{ $value | humanizeDuration }} after its deadline."
          runbook: docs/runbook.md#latedecisions

      - alert: DiskFilling
        expr: predict_linear(tollgate_disk_free_bytes[1h], 12 * 3600) < 0
        for: 30m
        labels: {severity: page}
        annotations:
          summary: "Server {{ $labels.server }}'s disk will be full within 12 hours."
          runbook: docs/runbook.md#diskfilling

      - alert: DiskNearlyFull
        expr: tollgate_disk_full_in_seconds == 0 or increase(tollgate_disk_full_refusals_total[5m]) > 0
        labels: {severity: page}
        annotations:
          summary: "Server {{ $labels.server }} is using its disk's reserve, or refuses payments because others are."
          runbook: docs/runbook.md#disknearlyfull

      - alert: ArchiveFailing
        expr: increase(tollgate_archive_failures_total[15m]) > 0 or tollgate_segments_unarchived > 2
        for: 5m
        labels: {severity: ticket}
        annotations:
          summary: "Server {{ $labels.server }} cannot use the archive, or shard {{ $labels.shard }} is behind with archiving."
          runbook: docs/runbook.md#archivefailing

      # A replica that lags has an older figure than its leader. A negative one means that there is no point at all.
      - alert: BackupBehind
        expr: min by (shard) (tollgate_restorable_age_seconds >= 0) > 30
          or (max by (shard) (tollgate_restorable_age_seconds) < 0 and max by (shard) (tollgate_backup_place) == 1)
        for: 1m
        labels: {severity: page}
        annotations:
          summary: "Shard {{ $labels.shard }}'s log is not reaching the backups, so a disaster would lose every shard's recent payments."
          runbook: docs/runbook.md#backupbehind

      - alert: RunningOutOfDescriptors
        expr: process_open_fds{job="tollgate"} / process_max_fds > 0.8 or increase(tollgate_connections_turned_away_total[5m]) > 0
        for: 5m
        labels: {severity: ticket}
        annotations:
          summary: "{{ $labels.instance }} is turning connections away, or soon will."
          runbook: docs/runbook.md#runningoutofdescriptors

      - alert: CertificateExpiring
        expr: tollgate_certificate_expiry_timestamp_seconds - time() < 21 * 86400
        labels: {severity: ticket}
        annotations:
          summary: "Server {{ $labels.server }}'s certificate expires in {{ $value | humanizeDuration }}."
          runbook: docs/runbook.md#certificateexpiring

      # The window keeps those who connect only now and then.
      - alert: TerminalCertificateExpiring
        expr: max(max_over_time(tollgate_callers_expiring[1h])) > 0
        labels: {severity: ticket}
        annotations:
          summary: "Some terminals or operators have certificates that expire within 30 days."
          runbook: docs/runbook.md#terminalcertificateexpiring

      # A scan of the ports causes the other reasons.
      - alert: AuthenticationFailing
        expr: sum by (reason) (increase(tollgate_authentication_failures_total{reason=~"expired|retired|revoked|forged_ticket|outside_role"}[15m])) > 0
        labels: {severity: ticket}
        annotations:
          summary: "Callers are being refused as {{ $labels.reason }}."
          runbook: docs/runbook.md#authenticationfailing

      - alert: TrustDiffers
        expr: max(tollgate_trust_version) > min(tollgate_trust_version)
        for: 15m
        labels: {severity: ticket}
        annotations:
          summary: "Some servers have an older ca.pem than others."
          runbook: docs/runbook.md#trustdiffers
