# docs/operator/monitoring.md has a runbook for each alert, under the name in its `runbook` annotation.
groups:
  # Every node evaluates these conditions and exports them as fedmerge_alert, with a severity label.
  # `max` removes the duplicates, and `for` ignores conditions as short as a restart.
  - name: fedmerge-cluster
    rules:
      - alert: FedmergeRoundDelayed
        expr: max by (job, subject, severity) (fedmerge_alert{alert="round_delayed"})
        for: 1m
        annotations:
          summary: "The round of {{ $labels.subject }} is below its quorum after its deadline, or cannot reach it."
          runbook: round_delayed
      - alert: FedmergeMergeFailing
        expr: max by (job, subject, severity) (fedmerge_alert{alert="merge_failing"})
        for: 2m
        annotations:
          summary: "The merge of {{ $labels.subject }} fails."
          runbook: merge_failing
      - alert: FedmergeInputDiscounted
        expr: max by (job, subject, severity) (fedmerge_alert{alert="input_discounted"})
        for: 1m
        annotations:
          summary: "The latest version of {{ $labels.subject }} discounted an update that looks faulty."
          runbook: input_discounted
      - alert: FedmergeVersionWithdrawn
        expr: max by (job, subject, severity) (fedmerge_alert{alert="version_withdrawn"})
        annotations:
          summary: "A version of {{ $labels.subject }} was withdrawn."
          runbook: version_withdrawn
      - alert: FedmergeApprovalStalled
        expr: max by (job, subject, severity) (fedmerge_alert{alert="approval_stalled"})
        for: 1h
        annotations:
          summary: "The reports on {{ $labels.subject }} neither approve nor withdraw its versions."
          runbook: approval_stalled
      - alert: FedmergeGainShareFalling
        expr: max by (job, subject, severity) (fedmerge_alert{alert="gain_share_falling"})
        for: 1h
        annotations:
          summary: "Fewer members of {{ $labels.subject }} gain from the published model."
          runbook: gain_share_falling
      - alert: FedmergeDiskFilling
        expr: max by (job, subject, severity) (fedmerge_alert{alert="disk_filling"})
        for: 5m
        annotations:
          summary: "The disk of {{ $labels.subject }} is filling."
          runbook: disk_filling
      - alert: FedmergeMetadataFilling
        expr: max by (job, subject, severity) (fedmerge_alert{alert="metadata_filling"})
        for: 2m
        annotations:
          summary: "etcd's database is near its quota."
          runbook: metadata_filling
      - alert: FedmergeUnderReplicated
        expr: max by (job, subject, severity) (fedmerge_alert{alert="under_replicated"})
        for: 10m
        annotations:
          summary: "Chunks have too few reachable replicas, or etcd has fewer than three voters."
          runbook: under_replicated
      - alert: FedmergeFaultToleranceReduced
        expr: max by (job, subject, severity) (fedmerge_alert{alert="fault_tolerance_reduced"})
        for: 10m
        annotations:
          summary: "The cluster survives fewer failures of hosts or zones than it is configured for."
          runbook: fault_tolerance_reduced
      - alert: FedmergeDataUnavailable
        expr: max by (job, subject, severity) (fedmerge_alert{alert="data_unavailable"})
        for: 1m
        annotations:
          summary: "Chunks have no reachable replica, or the metadata store has lost a federation."
          runbook: data_unavailable
      - alert: FedmergeNodeUnreachable
        expr: max by (job, subject, severity) (fedmerge_alert{alert="node_unreachable"})
        for: 3m
        annotations:
          summary: "{{ $labels.subject }} does not answer another node's heartbeats, or its etcd member fails."
          runbook: node_unreachable
      - alert: FedmergeNoCoordinator
        expr: max by (job, subject, severity) (fedmerge_alert{alert="no_coordinator"})
        for: 2m
        annotations:
          summary: "No node is the coordinator."
          runbook: no_coordinator
      - alert: FedmergeCertificateExpiring
        expr: max by (job, subject, severity) (fedmerge_alert{alert="certificate_expiring"})
        for: 5m
        annotations:
          summary: "The certificate of {{ $labels.subject }} expires soon."
          runbook: certificate_expiring
      - alert: FedmergeCommitLogFailing
        expr: max by (job, subject, severity) (fedmerge_alert{alert="commit_log_failing"})
        for: 1m
        annotations:
          summary: "The commit log of {{ $labels.subject }} does not follow the metadata."
          runbook: commit_log_failing
      - alert: FedmergeArchiveLagging
        expr: max by (job, subject, severity) (fedmerge_alert{alert="archive_lagging"})
        for: 2m
        annotations:
          summary: "The off-site archive does not follow the cluster."
          runbook: archive_lagging
      - alert: FedmergeWebhookFailing
        expr: max by (job, subject, severity) (fedmerge_alert{alert="webhook_failing"})
        for: 10m
        annotations:
          summary: "Webhook {{ $labels.subject }} does not accept events."
          runbook: webhook_failing

  # These need an observer outside the cluster, or a history.
  - name: fedmerge-external
    rules:
      - alert: FedmergeScrapeFailing
        expr: up{job="fedmerge"} == 0
        for: 3m
        labels:
          severity: critical
        annotations:
          summary: "Prometheus cannot scrape {{ $labels.instance }}."
          runbook: scrape_failing
      - alert: FedmergeMetadataUnavailable
        expr: fedmerge_metadata_up == 0
        for: 1m
        labels:
          severity: critical
        annotations:
          summary: "{{ $labels.instance }} cannot read the metadata store."
          runbook: metadata_unavailable
      - alert: FedmergeMergeSlow
        expr: >-
          max by (job, federation) (fedmerge_round_state{state="sealed"}) == 1
          unless on (job, federation) fedmerge_round_not_before_timestamp_seconds
        for: 30m
        labels:
          severity: warning
        annotations:
          summary: "The round of {{ $labels.federation }} has been sealed for 30 minutes."
          runbook: merge_slow
      - alert: FedmergeReplicasCorrupt
        expr: increase(fedmerge_storage_corrupt_replicas_total[1h]) > 0
        labels:
          severity: warning
        annotations:
          summary: "{{ $labels.instance }} found corrupt replicas on its disk."
          runbook: replicas_corrupt
