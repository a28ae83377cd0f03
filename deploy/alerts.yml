# Prometheus alert rules, for the jobs `tollgate`, `tollgate-witness` and `tollgate-index`. Each has an entry in docs/runbook.md.
# `critical` means that payments are failing or soon will, or that merchants cannot see them; `warning` can wait for the morning.

groups:
  - name: payments
    rules:
      - alert: TollgateNoMajority
        expr: sum(rate(tollgate_responses_total{reason="no_majority"}[1m])) > 0
        for: 2m
        labels: { severity: critical }
        annotations:
          summary: Some shard is not answering, and its payments are told to retry.

      - alert: TollgateShardWithoutLeader
        expr: |
          count(count by (shard) (tollgate_coins)) > sum(tollgate_replicas{phase="leading"})
        for: 1m
        labels: { severity: critical }
        annotations:
          summary: A shard or the directory has no leader that Prometheus can reach.

      # The other rules need metrics, which a node refuses once it reaches neither a shard nor the directory.
      - alert: TollgateManyNodesDown
        expr: avg(up{job="tollgate"}) <= 0.5 or absent(up{job="tollgate"})
        for: 1m
        labels: { severity: critical }
        annotations:
          summary: Half of the nodes or more give no metrics, so payments are probably failing.

      - alert: TollgateClaimsStuck
        expr: tollgate_oldest_claim_seconds > 10
        for: 1m
        labels: { severity: critical }
        annotations:
          summary: "A coin on {{ $labels.instance }} has been unavailable for {{ $value | humanizeDuration }}."

      - alert: TollgateLedgerFull
        expr: |
          sum(rate(tollgate_responses_total{reason="ledger_full"}[1m])) > 0
            and max(max_over_time(tollgate_full[2m])) > 0
        for: 30s
        labels: { severity: critical }
        annotations:
          summary: A node is out of memory for coins, or its disk is nearly full, and payments are told to retry.

      - alert: TollgateQuotaReached
        expr: |
          sum(rate(tollgate_responses_total{reason="ledger_full"}[1m])) > 0
            unless max(max_over_time(tollgate_full[2m])) > 0
        for: 30s
        labels: { severity: warning }
        annotations:
          summary: Some token has used up its quota of coins, and its payments that add coins are told to retry.

      - alert: TollgateOverloaded
        expr: |
          sum(rate(tollgate_responses_total{reason="overloaded"}[1m]))
            / sum(rate(tollgate_responses_total[1m])) > 0.01
        for: 5m
        labels: { severity: critical }
        annotations:
          summary: "{{ $value | humanizePercentage }} of questions are turned away for overload."

      - alert: TollgateSlow
        expr: histogram_quantile(0.99, sum by (le) (rate(tollgate_accepted_seconds_bucket[1m]))) > 0.1
        for: 10m
        labels: { severity: warning }
        annotations:
          summary: "The slowest 1% of accepted payments take {{ $value | humanizeDuration }} or more."

  - name: archive
    rules:
      - alert: TollgateArchiveMismatch
        expr: tollgate_archive_alarm{kind="mismatch"} == 1
        labels: { severity: critical }
        annotations:
          summary: "The archive disagrees with a shard of {{ $labels.instance }}, which has stopped archiving."

      - alert: TollgateArchiveDamaged
        expr: tollgate_archive_alarm{kind="damaged"} == 1
        labels: { severity: critical }
        annotations:
          summary: "{{ $labels.instance }} has found a file of the archive lost or damaged."

      - alert: TollgateArchiveUnusable
        expr: tollgate_archive_alarm{kind="unusable"} == 1
        for: 1m
        labels: { severity: warning }
        annotations:
          summary: "{{ $labels.instance }} cannot use the archive, so payments wait on its disk."

      - alert: TollgateArchiveBehind
        expr: tollgate_archive_alarm{kind="behind"} == 1
        for: 30s
        labels: { severity: warning }
        annotations:
          summary: "Payments wait at {{ $labels.instance }} for the archive, or its files are overdue to be read back."

      - alert: TollgateExportBehind
        expr: tollgate_archive_alarm{kind="export_behind"} == 1
        for: 5m
        labels: { severity: warning }
        annotations:
          summary: The exports are more than an hour behind, so a restore would be slow.

      - alert: TollgateHorizonStuck
        expr: min(tollgate_horizon_seconds) - min(tollgate_horizon_seconds offset 10m) <= 0
        for: 1m
        labels: { severity: warning }
        annotations:
          summary: "The horizon has not moved for ten minutes, so history grows on every node."

      - alert: TollgateSpoolFillingDisk
        expr: |
          predict_linear(tollgate_disk_free_bytes[10m], 3600) < tollgate_disk_reserve_bytes
            and on (instance) tollgate_archive_lag_seconds > 60
        for: 2m
        labels: { severity: critical }
        annotations:
          summary: "{{ $labels.instance }} will refuse payments within an hour unless the archive catches up."

  - name: witnesses
    rules:
      - alert: TollgateAwaitingWitnesses
        expr: tollgate_replicas_awaiting_witnesses > 0
        for: 15s
        labels: { severity: critical }
        annotations:
          summary: "Witnesses keep {{ $value }} replicas on {{ $labels.instance }} from committing or leading."

      - alert: TollgateWitnessSilent
        expr: max by (witness) (tollgate_mark_unanswered_seconds) > 5
        for: 1m
        labels: { severity: critical }
        annotations:
          summary: "Nodes get no answer from {{ $labels.witness }}. If another of its trio restarts, payments stop."

      - alert: TollgateWitnessDown
        expr: up{job="tollgate-witness"} == 0 or tollgate_witness_ready == 0
        for: 2m
        labels: { severity: warning }
        annotations:
          summary: "The witness {{ $labels.instance }} does not answer, or is not ready."

      - alert: TollgateWitnessDiskSlow
        expr: tollgate_witness_sync_seconds > 0.01
        for: 10m
        labels: { severity: warning }
        annotations:
          summary: "A sync on the witness {{ $labels.instance }} takes {{ $value | humanizeDuration }}."

      - alert: TollgateWitnessCopyBehind
        expr: tollgate_witness_archive_lag_seconds > 60
        labels: { severity: warning }
        annotations:
          summary: "A store's copy of the marks of {{ $labels.instance }} is {{ $value | humanizeDuration }} old."

  - name: nodes
    rules:
      - alert: TollgateNodeDown
        expr: up{job="tollgate"} == 0
        for: 2m
        labels: { severity: warning }
        annotations:
          summary: "{{ $labels.instance }} does not answer."

      - alert: TollgateNodeRestarting
        expr: resets(tollgate_uptime_seconds[30m]) > 2
        labels: { severity: warning }
        annotations:
          summary: "{{ $labels.instance }} has restarted {{ $value }} times in half an hour."

      - alert: TollgateNodeNotReady
        expr: tollgate_ready == 0
        for: 10m
        labels: { severity: warning }
        annotations:
          summary: "{{ $labels.instance }} is running, and has yet to catch up."

      - alert: TollgateReplicaBehind
        expr: max without (shard) (tollgate_replication_lag_entries) > 1000
        for: 5m
        labels: { severity: warning }
        annotations:
          summary: "A shard of {{ $labels.instance }} has a replica that is {{ $value }} log entries behind."

      - alert: TollgateDiskSlow
        expr: rate(tollgate_log_sync_seconds_total[5m]) / rate(tollgate_log_syncs_total[5m]) > 0.025
        for: 10m
        labels: { severity: warning }
        annotations:
          summary: "A sync on {{ $labels.instance }} takes {{ $value | humanizeDuration }} on average."

      - alert: TollgateMemoryNearLimit
        expr: tollgate_memory_bytes / (tollgate_memory_limit_bytes > 0) > 0.8
        for: 5m
        labels: { severity: warning }
        annotations:
          summary: "{{ $labels.instance }} uses {{ $value | humanizePercentage }} of its memory."

      - alert: TollgateClockWrong
        expr: abs(tollgate_clock_seconds - timestamp(tollgate_clock_seconds)) > 10
        labels: { severity: warning }
        annotations:
          summary: "The clock of {{ $labels.instance }} is wrong by {{ $value | humanizeDuration }}."

      - alert: TollgateLedgerTimeWrong
        expr: abs(max by (shard) (tollgate_ledger_time_seconds - timestamp(tollgate_ledger_time_seconds))) > 60
        labels: { severity: warning }
        annotations:
          summary: "The ledger time of shard {{ $labels.shard }} is off by {{ $value | humanizeDuration }}."

      - alert: TollgateCertificateExpiring
        expr: (tollgate_certificate_expiry_seconds or tollgate_witness_certificate_expiry_seconds) - time() < 30 * 86400
        labels: { severity: warning }
        annotations:
          summary: "The certificate of {{ $labels.instance }} expires in {{ $value | humanizeDuration }}."

  # None of these fires in a deployment that has no index.
  - name: index
    rules:
      - alert: TollgateIndexUnavailable
        expr: max(up{job="tollgate-index"}) == 0 or max(tollgate_index_ready) == 0
        for: 1m
        labels: { severity: critical }
        annotations:
          summary: No process of the index is ready, so balances, transfers and wallets are failing.

      - alert: TollgateIndexDatabaseDown
        expr: max by (database) (tollgate_index_database_up) == 0
        for: 1m
        labels: { severity: critical }
        annotations:
          summary: "Database {{ $labels.database }} of the index answers no process, so its owners are not served."

      - alert: TollgateIndexBehind
        expr: min by (database) (tollgate_index_lag_seconds) > 60
        for: 1m
        labels: { severity: critical }
        annotations:
          summary: "Database {{ $labels.database }} of the index is {{ $value | humanizeDuration }} behind."

      - alert: TollgateIndexProcessDown
        expr: up{job="tollgate-index"} == 0 or tollgate_index_ready == 0
        for: 2m
        labels: { severity: warning }
        annotations:
          summary: "The index at {{ $labels.instance }} is down or not ready."

      - alert: TollgateIndexRefusing
        expr: |
          sum by (instance) (rate(tollgate_index_responses_total{status="503"}[2m]))
            / sum by (instance) (rate(tollgate_index_responses_total[2m])) > 0.05
        for: 5m
        labels: { severity: warning }
        annotations:
          summary: "The index at {{ $labels.instance }} tells {{ $value | humanizePercentage }} of its requests to retry."

      - alert: TollgateIndexTaskFailing
        expr: rate(tollgate_index_failures_total[2m]) > 0
        for: 5m
        labels: { severity: warning }
        annotations:
          summary: "The task {{ $labels.task }} of the index at {{ $labels.instance }} keeps failing."
