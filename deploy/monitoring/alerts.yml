# Prometheus alert rules for one cluster whose scrape job is named "quorate".
# The annotation "runbook" names the section of the manual that says what to do.
groups:
  - name: quorate
    rules:
      - alert: QuorateGroupWithoutLeader
        # Any replica that knows a leader counts, so a failed scrape of the leader's node does not fire it.
        # A group whose nodes are all down has no series, so the groups are those of the last day.
        expr: >-
          group by (group) (last_over_time(quorate_replica_has_leader[1d]))
          unless on (group) quorate_replica_has_leader == 1
        for: 15s
        labels: {severity: critical}
        annotations:
          summary: "Group {{ $labels.group }} has no leader and refuses all work"
          runbook: docs/operations/runbooks.md#a-group-has-no-leader
      - alert: QuorateGroupHalted
        expr: max by (group) (quorate_replica_role{role="halted"}) == 1
        labels: {severity: critical}
        annotations:
          summary: "Group {{ $labels.group }} has lost committed entries and is halted"
          runbook: docs/operations/runbooks.md#lost-majority
      - alert: QuorateConflictParked
        expr: max by (resource) (quorate_resource_parked_conflicts) > 0
        labels: {severity: critical}
        annotations:
          summary: "{{ $value }} transactions hold locks in {{ $labels.resource }} until an operator decides"
          runbook: docs/operations/runbooks.md#resolve-a-conflict
      - alert: QuorateUndoRecordMissing
        expr: sum(increase(quorate_missing_undo_records_total[1h])) > 0 or max(quorate_resource_recent_loss) > 0
        labels: {severity: critical}
        annotations:
          summary: "A database has lost a branch that it had committed"
          runbook: docs/operations/runbooks.md#a-database-lost-a-commit
      - alert: QuoratePhaseTwoStalled
        expr: max by (resource) (quorate_resource_oldest_order_age_seconds) > 30
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.resource }} has not applied a phase-two command for {{ $value | humanizeDuration }}"
          runbook: docs/operations/runbooks.md#phase-two-is-stalled
      - alert: QuorateBacklogHigh
        expr: max by (resource) (quorate_resource_backlog_orders) > 1000000
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.resource }} has {{ $value }} pending phase-two commands"
          runbook: docs/operations/runbooks.md#phase-two-is-stalled
      - alert: QuorateNodeDown
        expr: up{job="quorate"} == 0
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} does not answer"
          runbook: docs/operations/runbooks.md#a-node-is-down
      - alert: QuorateReplicaMissing
        expr: >-
          min by (group) (quorate_follower_reachable) == 0
          or max by (group) (quorate_missing_voters) > 0
          or max by (group) (quorate_replica_role{role=~"recovering|learner"}) == 1
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "Group {{ $labels.group }} runs with fewer voters than it should"
          runbook: docs/operations/runbooks.md#a-node-is-down
      - alert: QuorateFrequentElections
        expr: max by (group) (changes(quorate_replica_term[10m])) > 4
        labels: {severity: warning}
        annotations:
          summary: "Group {{ $labels.group }} keeps changing its leader"
          runbook: docs/operations/runbooks.md#a-machine-is-slow-or-full
      - alert: QuorateRefusingWork
        expr: sum(rate(quorate_overload_refusals_total[3m])) + sum(rate(quorate_backlog_refusals_total[3m])) > 0
        for: 2m
        labels: {severity: warning}
        annotations:
          summary: "The cluster refuses {{ $value | humanize }} requests per second"
          runbook: docs/operations/runbooks.md#the-cluster-refuses-work
      - alert: QuorateTransactionsTimingOut
        expr: sum(rate(quorate_transactions_timed_out_total[5m])) > 0.05 * sum(rate(quorate_transactions_begun_total[5m]))
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "More than 5% of the transactions time out"
          runbook: docs/operations/runbooks.md#transactions-are-slow-time-out-or-roll-back
      - alert: QuorateSlowCommits
        # The duration includes the services' own work. Set the limit to your objective.
        expr: histogram_quantile(0.99, sum by (le) (rate(quorate_commit_duration_seconds_bucket[5m]))) > 1
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "1% of the transactions take over {{ $value | humanizeDuration }} to commit"
          runbook: docs/operations/runbooks.md#transactions-are-slow-time-out-or-roll-back
      - alert: QuorateRollbackRateHigh
        expr: sum(rate(quorate_transactions_rolled_back_total[5m])) / sum(rate(quorate_transactions_begun_total[5m])) > 0.2
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "{{ $value | humanizePercentage }} of the transactions roll back"
          runbook: docs/operations/runbooks.md#transactions-are-slow-time-out-or-roll-back
      - alert: QuorateLockRefusals
        expr: >-
          (sum(rate(quorate_lock_queue_refusals_total[5m])) + sum(rate(quorate_lock_wait_timeouts_total[5m]))
          + sum(rate(quorate_deadlock_victims_total[5m]))) / sum(rate(quorate_transactions_begun_total[5m])) > 0.01
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "Lock requests fail for {{ $value | humanizePercentage }} of the transactions"
          runbook: docs/operations/runbooks.md#transactions-are-slow-time-out-or-roll-back
      - alert: QuorateSlowDisk
        expr: rate(quorate_log_sync_seconds_total[5m]) / rate(quorate_log_syncs_total[5m]) > 0.01
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "An fsync on {{ $labels.instance }} takes {{ $value | humanizeDuration }}"
          runbook: docs/operations/runbooks.md#a-machine-is-slow-or-full
      - alert: QuorateDiskAlmostFull
        expr: quorate_disk_free_bytes < 2 * 2^30 + 2 * quorate_snapshot_bytes
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} has {{ $value | humanize1024 }}B free, and stops on a full disk"
          runbook: docs/operations/runbooks.md#a-machine-is-slow-or-full
      - alert: QuorateCertificateExpiring
        expr: quorate_certificate_expiry_timestamp_seconds - time() < 30 * 86400
        labels: {severity: warning}
        annotations:
          summary: "The certificate of {{ $labels.instance }} expires in {{ $value | humanizeDuration }}"
          runbook: docs/operations/security.md#rotation
