# Prometheus alert rules. docs/monitoring.md says what to do for each.
# Scrape every node of one cluster in one job, whose name starts with "ringstream".
groups:
  - name: ringstream
    rules:
      - alert: RingstreamNodeUnreachable
        expr: up{job=~"ringstream.*"} == 0
        for: 2m
        labels: {severity: warning}
        annotations: {summary: "Prometheus cannot reach a node."}
      - alert: RingstreamControllerUnreachable
        expr: ringstream_controller_reachable == 0
        for: 1m
        labels: {severity: critical}
        annotations: {summary: "A node cannot reach the controller, and serves nothing."}
      - alert: RingstreamNodeDown
        expr: max by (job) (ringstream_cluster_nodes{state="down"}) > 0
        for: 5m
        labels: {severity: warning}
        annotations: {summary: "A member is down."}
      - alert: RingstreamNodeSlow
        expr: ringstream_slow == 1
        for: 2m
        labels: {severity: warning}
        annotations: {summary: "Node {{ $labels.node }} is slow because of its {{ $labels.resource }}."}
      - alert: RingstreamRequestsRelayed
        expr: rate(ringstream_peer_relayed_requests_total[5m]) > 0
        for: 10m
        labels: {severity: warning}
        annotations: {summary: "A node reaches another only through a third."}
      - alert: RingstreamReplicasMissing
        expr: max by (job) (ringstream_cluster_replicas_missing) > 0
        for: 15m
        labels: {severity: critical}
        annotations: {summary: "Some links have fewer than three replicas."}
      - alert: RingstreamShardLeaderless
        expr: max by (job) (ringstream_cluster_shards_leaderless) > 0
        for: 1m
        labels: {severity: critical}
        annotations: {summary: "A shard has no leader, and takes no links."}
      - alert: RingstreamRingRecovering
        expr: max by (job) (ringstream_ring_state{state="recovering"}) == 1
        for: 5m
        labels: {severity: critical}
        annotations: {summary: "The ring has been recovering for long, and refuses questions."}
      - alert: RingstreamForestReplicasMissing
        expr: max by (job) (ringstream_forest_replicas_missing) > 0
        for: 15m
        labels: {severity: warning}
        annotations: {summary: "Part of the forest has fewer than three replicas."}
      - alert: RingstreamDiskFilling
        expr: ringstream_disk_fill_ratio > 0.85 or (ringstream_disk_fill_ratio > 0.5 and ringstream_disk_until_full_seconds < 86400)
        for: 10m
        labels: {severity: warning}
        annotations: {summary: "A disk is over 85% full, or will be full within a day."}
      - alert: RingstreamDiskFull
        expr: sum by (job) (rate(ringstream_refusals_total{code="disk_full"}[5m])) > 0
        labels: {severity: critical}
        annotations: {summary: "Links are being refused because a disk is full."}
      - alert: RingstreamSendersSlowed
        expr: sum by (job) (rate(ringstream_refusals_total{code="backpressure"}[5m])) > 1
        for: 15m
        labels: {severity: warning}
        annotations: {summary: "Clients have been told to slow down for a quarter of an hour."}
      - alert: RingstreamRingBehind
        expr: max by (job) (ringstream_ring_lag_links) > 5000000
        for: 5m
        labels: {severity: warning}
        annotations: {summary: "The ring is far behind the saved links."}
      - alert: RingstreamAnswersLate
        expr: max by (job) (ringstream_ring_lag_seconds) > 30
        for: 5m
        labels: {severity: warning}
        annotations: {summary: "Links wait for over 30 seconds before answers include them."}
      - alert: RingstreamAcknowledgementsSlow
        expr: histogram_quantile(0.99, sum by (job, le) (rate(ringstream_acknowledgement_seconds_bucket[5m]))) > 1
        for: 10m
        labels: {severity: warning}
        annotations: {summary: "More than 1% of acknowledgements take over a second."}
      - alert: RingstreamQuestionsSlow
        expr: histogram_quantile(0.99, sum by (job, le) (rate(ringstream_question_seconds_bucket{route="GET /v1/connected"}[5m]))) > 1
        for: 10m
        labels: {severity: warning}
        annotations: {summary: "More than 1% of connected questions take over a second."}
      - alert: RingstreamGarbageCollectionBusy
        expr: sum by (job, instance) (rate(jvm_gc_collection_seconds_sum{job=~"ringstream.*"}[5m])) > 0.25
        for: 10m
        labels: {severity: warning}
        annotations: {summary: "A node spends over a quarter of its time collecting garbage."}
      - alert: RingstreamRecordsUnreadable
        expr: sum by (job) (rate(ringstream_records_skipped_total{reason="unreadable"}[5m])) > 1
        for: 15m
        labels: {severity: warning}
        annotations: {summary: "Sensors keep sending records that cannot be read."}
      # A token's counter begins with its first batch. increase() misses that one, and "unless offset" finds it.
      - alert: RingstreamAllBatchesRefused
        expr: |
          sum by (job, token, outcome) (
            increase(ringstream_batches_total{outcome!="saved", token!="(unknown)"}[15m]) > 0
            or (ringstream_batches_total{outcome!="saved", token!="(unknown)"} unless ringstream_batches_total offset 15m))
          unless on (job, token) (
            increase(ringstream_batches_total{outcome="saved"}[15m]) > 0
            or (ringstream_batches_total{outcome="saved"} unless ringstream_batches_total offset 15m))
        for: 5m
        labels: {severity: critical}
        annotations: {summary: "Every batch of the token {{ $labels.token }} is refused: {{ $labels.outcome }}."}
      - alert: RingstreamBatchesWithUnknownToken
        expr: sum by (job) (increase(ringstream_batches_total{outcome="unauthenticated"}[15m])) > 0
        labels: {severity: warning}
        annotations: {summary: "Batches arrive with a missing, wrong or revoked token. A shipper may be dropping them."}
      - alert: RingstreamProducersFilling
        expr: max by (job) (ringstream_producer_fill_ratio) >= 0.5
        for: 10m
        labels: {severity: warning}
        annotations: {summary: "Senders have used half of the producer names that a shard accepts."}
      - alert: RingstreamPolicyWaiting
        expr: max by (job) (ringstream_policies_waiting) > 0
        for: 5m
        labels: {severity: warning}
        annotations: {summary: "A policy deletes nothing, and the status says why. If it waits for the time, run: ringstream clock confirm"}
      - alert: RingstreamBackupOverdue
        expr: max by (job) (ringstream_backup_policies_overdue) > 0
        for: 5m
        labels: {severity: warning}
        annotations: {summary: "A policy has no recent backup. The status says why."}
      - alert: RingstreamCutFailed
        expr: max by (job) (delta(ringstream_cuts{state="failed"}[1h])) > 0
        labels: {severity: warning}
        annotations: {summary: "A cut has failed, and deleted nothing."}
      - alert: RingstreamCutUnpurged
        expr: max by (job) (ringstream_cuts_unpurged) > 0
        for: 360m
        labels: {severity: warning}
        annotations: {summary: "Links that a cut dropped are still on some disk after six hours."}
