# promtool test rules alerts.test.yml
# Each test shows an alert silent while all is well or the trouble is brief, and then firing.
rule_files: [alerts.yml]
evaluation_interval: 1m
tests:
  - interval: 1m
    input_series:
      - {series: 'ringstream_producer_fill_ratio{job="ringstream",instance="a"}', values: '0.4x20 0.6x30'}
    alert_rule_test:
      - {eval_time: 30m, alertname: RingstreamProducersFilling}
      - eval_time: 32m
        alertname: RingstreamProducersFilling
        exp_alerts:
          - exp_labels: {job: ringstream, severity: warning}
            exp_annotations: {summary: "Senders have used half of the producer names that a shard accepts."}
  - interval: 1m
    input_series:
      - {series: 'up{job="ringstream",instance="a"}', values: '1x5 0x20'}
    alert_rule_test:
      - {eval_time: 7m, alertname: RingstreamNodeUnreachable}
      - eval_time: 9m
        alertname: RingstreamNodeUnreachable
        exp_alerts:
          - exp_labels: {job: ringstream, instance: a, severity: warning}
            exp_annotations: {summary: "Prometheus cannot reach a node."}
  - interval: 1m
    input_series:
      - {series: 'ringstream_controller_reachable{job="ringstream",instance="a"}', values: '1x5 0x20'}
    alert_rule_test:
      - {eval_time: 6m, alertname: RingstreamControllerUnreachable}
      - eval_time: 8m
        alertname: RingstreamControllerUnreachable
        exp_alerts:
          - exp_labels: {job: ringstream, instance: a, severity: critical}
            exp_annotations: {summary: "A node cannot reach the controller, and serves nothing."}
  - interval: 1m
    input_series:
      - {series: 'ringstream_cluster_nodes{job="ringstream",instance="a",state="down"}', values: '0x5 1x20'}
    alert_rule_test:
      - {eval_time: 10m, alertname: RingstreamNodeDown}
      - eval_time: 12m
        alertname: RingstreamNodeDown
        exp_alerts:
          - exp_labels: {job: ringstream, severity: warning}
            exp_annotations: {summary: "A member is down."}
  - interval: 1m
    input_series:
      - {series: 'ringstream_slow{job="ringstream",instance="a",node="3",resource="disk"}', values: '0x5 1x20'}
    alert_rule_test:
      - {eval_time: 6m, alertname: RingstreamNodeSlow}
      - eval_time: 9m
        alertname: RingstreamNodeSlow
        exp_alerts:
          - exp_labels: {job: ringstream, instance: a, node: "3", resource: disk, severity: warning}
            exp_annotations: {summary: "Node 3 is slow because of its disk."}
  - interval: 1m
    input_series:
      - {series: 'ringstream_peer_relayed_requests_total{job="ringstream",instance="a"}', values: '0x5 600+600x30'}
    alert_rule_test:
      - {eval_time: 14m, alertname: RingstreamRequestsRelayed}
      - eval_time: 18m
        alertname: RingstreamRequestsRelayed
        exp_alerts:
          - exp_labels: {job: ringstream, instance: a, severity: warning}
            exp_annotations: {summary: "A node reaches another only through a third."}
  - interval: 1m
    input_series:
      - {series: 'ringstream_cluster_replicas_missing{job="ringstream",instance="a"}', values: '0x5 3x30'}
    alert_rule_test:
      - {eval_time: 20m, alertname: RingstreamReplicasMissing}
      - eval_time: 22m
        alertname: RingstreamReplicasMissing
        exp_alerts:
          - exp_labels: {job: ringstream, severity: critical}
            exp_annotations: {summary: "Some links have fewer than three replicas."}
  - interval: 1m
    input_series:
      - {series: 'ringstream_cluster_shards_leaderless{job="ringstream",instance="a"}', values: '0x5 1x20'}
    alert_rule_test:
      - {eval_time: 6m, alertname: RingstreamShardLeaderless}
      - eval_time: 8m
        alertname: RingstreamShardLeaderless
        exp_alerts:
          - exp_labels: {job: ringstream, severity: critical}
            exp_annotations: {summary: "A shard has no leader, and takes no links."}
  - interval: 1m
    input_series:
      - {series: 'ringstream_ring_state{job="ringstream",instance="a",state="recovering"}', values: '0x5 1x20'}
    alert_rule_test:
      - {eval_time: 10m, alertname: RingstreamRingRecovering}
      - eval_time: 12m
        alertname: RingstreamRingRecovering
        exp_alerts:
          - exp_labels: {job: ringstream, severity: critical}
            exp_annotations: {summary: "The ring has been recovering for long, and refuses questions."}
  - interval: 1m
    input_series:
      - {series: 'ringstream_forest_replicas_missing{job="ringstream",instance="a"}', values: '0x5 6x30'}
    alert_rule_test:
      - {eval_time: 20m, alertname: RingstreamForestReplicasMissing}
      - eval_time: 22m
        alertname: RingstreamForestReplicasMissing
        exp_alerts:
          - exp_labels: {job: ringstream, severity: warning}
            exp_annotations: {summary: "Part of the forest has fewer than three replicas."}
  - interval: 1m
    input_series:
      - {series: 'ringstream_disk_fill_ratio{job="ringstream",instance="a"}', values: '0.6x5 0.9x20'}
    alert_rule_test:
      - {eval_time: 15m, alertname: RingstreamDiskFilling}
      - eval_time: 17m
        alertname: RingstreamDiskFilling
        exp_alerts:
          - exp_labels: {job: ringstream, instance: a, severity: warning}
            exp_annotations: {summary: "A disk is over 85% full, or will be full within a day."}
  - interval: 1m
    input_series:
      - {series: 'ringstream_disk_fill_ratio{job="ringstream",instance="a"}', values: '0.6x30'}
      - {series: 'ringstream_disk_until_full_seconds{job="ringstream",instance="a"}', values: '900000x5 3600x20'}
    alert_rule_test:
      - {eval_time: 15m, alertname: RingstreamDiskFilling}
      - eval_time: 17m
        alertname: RingstreamDiskFilling
        exp_alerts:
          - exp_labels: {job: ringstream, instance: a, severity: warning}
            exp_annotations: {summary: "A disk is over 85% full, or will be full within a day."}
  - interval: 1m
    input_series:
      - {series: 'ringstream_refusals_total{job="ringstream",instance="a",code="disk_full"}', values: '0x5 10+10x20'}
    alert_rule_test:
      - {eval_time: 5m, alertname: RingstreamDiskFull}
      - eval_time: 7m
        alertname: RingstreamDiskFull
        exp_alerts:
          - exp_labels: {job: ringstream, severity: critical}
            exp_annotations: {summary: "Links are being refused because a disk is full."}
  - interval: 1m
    input_series:
      - {series: 'ringstream_refusals_total{job="ringstream",instance="a",code="backpressure"}', values: '0x5 600+600x30'}
    alert_rule_test:
      - {eval_time: 18m, alertname: RingstreamSendersSlowed}
      - eval_time: 24m
        alertname: RingstreamSendersSlowed
        exp_alerts:
          - exp_labels: {job: ringstream, severity: warning}
            exp_annotations: {summary: "Clients have been told to slow down for a quarter of an hour."}
  - interval: 1m
    input_series:
      - {series: 'ringstream_ring_lag_links{job="ringstream",instance="a"}', values: '200000x5 9000000x20'}
    alert_rule_test:
      - {eval_time: 10m, alertname: RingstreamRingBehind}
      - eval_time: 12m
        alertname: RingstreamRingBehind
        exp_alerts:
          - exp_labels: {job: ringstream, severity: warning}
            exp_annotations: {summary: "The ring is far behind the saved links."}
  - interval: 1m
    input_series:
      - {series: 'ringstream_records_skipped_total{job="ringstream",instance="a",reason="unreadable"}', values: '0x5 600+600x30'}
    alert_rule_test:
      - {eval_time: 18m, alertname: RingstreamRecordsUnreadable}
      - eval_time: 24m
        alertname: RingstreamRecordsUnreadable
        exp_alerts:
          - exp_labels: {job: ringstream, severity: warning}
            exp_annotations: {summary: "Sensors keep sending records that cannot be read."}
  - interval: 1m
    input_series:
      - {series: 'ringstream_cuts{job="ringstream",instance="a",state="failed"}', values: '2x5 3x20'}
    alert_rule_test:
      - {eval_time: 5m, alertname: RingstreamCutFailed}
      - eval_time: 7m
        alertname: RingstreamCutFailed
        exp_alerts:
          - exp_labels: {job: ringstream, severity: warning}
            exp_annotations: {summary: "A cut has failed, and deleted nothing."}
  - interval: 1m
    input_series:
      - {series: 'ringstream_cuts_unpurged{job="ringstream",instance="a"}', values: '0x5 1x400'}
    alert_rule_test:
      - {eval_time: 365m, alertname: RingstreamCutUnpurged}
      - eval_time: 367m
        alertname: RingstreamCutUnpurged
        exp_alerts:
          - exp_labels: {job: ringstream, severity: warning}
            exp_annotations: {summary: "Links that a cut dropped are still on some disk after six hours."}
  - interval: 1m
    input_series:
      - {series: 'ringstream_ring_lag_seconds{job="ringstream",instance="a"}', values: '1x5 60x20'}
    alert_rule_test:
      - {eval_time: 10m, alertname: RingstreamAnswersLate}
      - eval_time: 12m
        alertname: RingstreamAnswersLate
        exp_alerts:
          - exp_labels: {job: ringstream, severity: warning}
            exp_annotations: {summary: "Links wait for over 30 seconds before answers include them."}
  - interval: 1m
    input_series:
      - {series: 'ringstream_acknowledgement_seconds_bucket{job="ringstream",instance="a",le="1.0"}', values: '0+995x20 20880+980x30'}
      - {series: 'ringstream_acknowledgement_seconds_bucket{job="ringstream",instance="a",le="5.0"}', values: '0+1000x51'}
      - {series: 'ringstream_acknowledgement_seconds_bucket{job="ringstream",instance="a",le="+Inf"}', values: '0+1000x51'}
    alert_rule_test:
      - {eval_time: 30m, alertname: RingstreamAcknowledgementsSlow}
      - eval_time: 36m
        alertname: RingstreamAcknowledgementsSlow
        exp_alerts:
          - exp_labels: {job: ringstream, severity: warning}
            exp_annotations: {summary: "More than 1% of acknowledgements take over a second."}
  - interval: 1m
    input_series:
      - {series: 'ringstream_question_seconds_bucket{job="ringstream",instance="a",route="GET /v1/connected",le="1.0"}', values: '0+995x20 20880+980x30'}
      - {series: 'ringstream_question_seconds_bucket{job="ringstream",instance="a",route="GET /v1/connected",le="5.0"}', values: '0+1000x51'}
      - {series: 'ringstream_question_seconds_bucket{job="ringstream",instance="a",route="GET /v1/connected",le="+Inf"}', values: '0+1000x51'}
    alert_rule_test:
      - {eval_time: 30m, alertname: RingstreamQuestionsSlow}
      - eval_time: 36m
        alertname: RingstreamQuestionsSlow
        exp_alerts:
          - exp_labels: {job: ringstream, severity: warning}
            exp_annotations: {summary: "More than 1% of connected questions take over a second."}
  - interval: 1m
    input_series:
      - {series: 'jvm_gc_collection_seconds_sum{job="ringstream",instance="a",gc="Copy"}', values: '0+6x20 150+30x30'}
    alert_rule_test:
      - {eval_time: 30m, alertname: RingstreamGarbageCollectionBusy}
      - eval_time: 36m
        alertname: RingstreamGarbageCollectionBusy
        exp_alerts:
          - exp_labels: {job: ringstream, instance: a, severity: warning}
            exp_annotations: {summary: "A node spends over a quarter of its time collecting garbage."}
  - interval: 1m
    input_series:
      - {series: 'ringstream_policies_waiting{job="ringstream",instance="a"}', values: '0x5 1x20'}
    alert_rule_test:
      - {eval_time: 10m, alertname: RingstreamPolicyWaiting}
      - eval_time: 12m
        alertname: RingstreamPolicyWaiting
        exp_alerts:
          - exp_labels: {job: ringstream, severity: warning}
            exp_annotations: {summary: "A policy deletes nothing, and the status says why. If it waits for the time, run: ringstream clock confirm"}
  - interval: 1m
    input_series:
      - {series: 'ringstream_batches_total{job="ringstream",instance="a",token="changed",outcome="saved"}', values: '1+1x20 21x30'}
      - {series: 'ringstream_batches_total{job="ringstream",instance="a",token="changed",outcome="invalid_link"}', values: '_x21 1+1x30'}
      - {series: 'ringstream_batches_total{job="ringstream",instance="a",token="mixed",outcome="invalid_link"}', values: '1+1x50'}
      - {series: 'ringstream_batches_total{job="ringstream",instance="b",token="mixed",outcome="saved"}', values: '1+1x50'}
      - {series: 'ringstream_batches_total{job="ringstream",instance="a",token="(unknown)",outcome="unauthenticated"}', values: '1+1x50'}
    alert_rule_test:
      - {eval_time: 30m, alertname: RingstreamAllBatchesRefused}
      - eval_time: 42m
        alertname: RingstreamAllBatchesRefused
        exp_alerts:
          - exp_labels: {job: ringstream, token: changed, outcome: invalid_link, severity: critical}
            exp_annotations: {summary: "Every batch of the token changed is refused: invalid_link."}
  - interval: 1m
    input_series:
      - {series: 'ringstream_batches_total{job="ringstream",instance="a",token="nightly",outcome="too_large"}', values: '_x20 1x30'}
    alert_rule_test:
      - {eval_time: 22m, alertname: RingstreamAllBatchesRefused}
      - eval_time: 27m
        alertname: RingstreamAllBatchesRefused
        exp_alerts:
          - exp_labels: {job: ringstream, token: nightly, outcome: too_large, severity: critical}
            exp_annotations: {summary: "Every batch of the token nightly is refused: too_large."}
  - interval: 1m
    input_series:
      - {series: 'ringstream_batches_total{job="ringstream",instance="a",token="(unknown)",outcome="unauthenticated"}', values: '0x5 1x20'}
    alert_rule_test:
      - {eval_time: 5m, alertname: RingstreamBatchesWithUnknownToken}
      - eval_time: 7m
        alertname: RingstreamBatchesWithUnknownToken
        exp_alerts:
          - exp_labels: {job: ringstream, severity: warning}
            exp_annotations: {summary: "Batches arrive with a missing, wrong or revoked token. A shipper may be dropping them."}
  - interval: 1m
    input_series:
      - {series: 'ringstream_backup_policies_overdue{job="ringstream",instance="a"}', values: '0x5 1x20'}
    alert_rule_test:
      - {eval_time: 8m, alertname: RingstreamBackupOverdue}
      - eval_time: 12m
        alertname: RingstreamBackupOverdue
        exp_alerts:
          - exp_labels: {job: ringstream, severity: warning}
            exp_annotations: {summary: "A policy has no recent backup. The status says why."}
