# Run with: promtool test rules deploy/alerts-test.yml
# Each alert is silent just before its time, and fires after it.
rule_files: [alerts.yml]
tests:
  - interval: 1m
    input_series:
      - {series: 'cutcheck_alarms_total{job="cutcheck",instance="n1"}', values: '0 0 1+0x30'}
    alert_rule_test:
      - {eval_time: 1m, alertname: CutcheckVerdictsDisagree}
      - eval_time: 10m
        alertname: CutcheckVerdictsDisagree
        exp_alerts:
          - exp_labels: {severity: critical, job: cutcheck, instance: n1}
            exp_annotations: {summary: "Two checks of one run disagreed, or the catalog lacks a client's receipt: see alarms in /v1/cluster"}
  - interval: 1m
    input_series:
      - {series: 'cutcheck_leader{job="cutcheck",instance="n1"}', values: '1 1 0+0x30'}
      - {series: 'cutcheck_zookeeper_servers{job="cutcheck",instance="n1"}', values: '3+0x32'}
    alert_rule_test:
      - {eval_time: 2m, alertname: CutcheckNoZooKeeperLeader}
      - eval_time: 10m
        alertname: CutcheckNoZooKeeperLeader
        exp_alerts:
          - exp_labels: {severity: critical, job: cutcheck}
            exp_annotations: {summary: "No majority of the ZooKeeper servers is up, so calls get 503"}
  - interval: 1m
    input_series:
      - {series: 'cutcheck_zookeeper_servers_down{job="cutcheck",instance="n1"}', values: '0 1+0x30'}
    alert_rule_test:
      - {eval_time: 9m, alertname: CutcheckZooKeeperServerDown}
      - eval_time: 12m
        alertname: CutcheckZooKeeperServerDown
        exp_alerts:
          - exp_labels: {severity: critical, job: cutcheck}
            exp_annotations: {summary: "A ZooKeeper server is gone, and the next reboot may stop the cluster"}
  - interval: 1m
    input_series:
      - {series: 'cutcheck_catalog_stopped{job="cutcheck",instance="n1"}', values: '0 1+0x30'}
    alert_rule_test:
      - {eval_time: 1m, alertname: CutcheckCatalogStopped}
      - eval_time: 3m
        alertname: CutcheckCatalogStopped
        exp_alerts:
          - exp_labels: {severity: critical, job: cutcheck}
            exp_annotations: {summary: "The catalog has gone back, so calls get 503; run cutcheck cluster rebuild"}
  - interval: 1m
    input_series:
      - {series: 'cutcheck_catalog_under_replicated{job="cutcheck",instance="n1"}', values: '0 1+0x30'}
    alert_rule_test:
      - {eval_time: 14m, alertname: CutcheckArchiveLacksACopy}
      - eval_time: 17m
        alertname: CutcheckArchiveLacksACopy
        exp_alerts:
          - exp_labels: {severity: warning, job: cutcheck}
            exp_annotations: {summary: "The catalog's archive lacks a copy; start or add a node, or make room on its disk"}
  - interval: 1m
    input_series:
      - {series: 'up{job="cutcheck",instance="n1"}', values: '1 0+0x30'}
    alert_rule_test:
      - {eval_time: 9m, alertname: CutcheckNodeDown}
      - eval_time: 12m
        alertname: CutcheckNodeDown
        exp_alerts:
          - exp_labels: {severity: warning, job: cutcheck, instance: n1}
            exp_annotations: {summary: "A node does not answer Prometheus"}
  - interval: 1m
    input_series:
      - {series: 'cutcheck_ready{job="cutcheck",instance="n1"}', values: '1 0+0x30'}
    alert_rule_test:
      - {eval_time: 4m, alertname: CutcheckNodeNotReady}
      - eval_time: 7m
        alertname: CutcheckNodeNotReady
        exp_alerts:
          - exp_labels: {severity: warning, job: cutcheck, instance: n1}
            exp_annotations: {summary: "A node is not ready; its /readyz says why"}
  - interval: 1m
    input_series:
      - {series: 'cutcheck_store_under_replicated{job="cutcheck",instance="n1"}', values: '0 3+0x30'}
    alert_rule_test:
      - {eval_time: 14m, alertname: CutcheckRunsLackCopies}
      - eval_time: 17m
        alertname: CutcheckRunsLackCopies
        exp_alerts:
          - exp_labels: {severity: warning, job: cutcheck}
            exp_annotations: {summary: "Runs have too few copies, or their logs are missing from the bucket"}
  - interval: 1m
    input_series:
      - {series: 'cutcheck_store_damaged_total{job="cutcheck",instance="n1"}', values: '0 0 1+0x30'}
    alert_rule_test:
      - {eval_time: 1m, alertname: CutcheckDamagedFiles}
      - eval_time: 10m
        alertname: CutcheckDamagedFiles
        exp_alerts:
          - exp_labels: {severity: warning, job: cutcheck, instance: n1}
            exp_annotations: {summary: "A disk or the object store returned wrong bytes"}
  - interval: 1m
    input_series:
      - {series: 'cutcheck_store_free_bytes{job="cutcheck",instance="n1"}', values: '900 10+0x30'}
      - {series: 'cutcheck_store_bytes{job="cutcheck",instance="n1"}', values: '100+0x32'}
    alert_rule_test:
      - {eval_time: 14m, alertname: CutcheckDiskNearlyFull}
      - eval_time: 17m
        alertname: CutcheckDiskNearlyFull
        exp_alerts:
          - exp_labels: {severity: warning, job: cutcheck, instance: n1}
            exp_annotations: {summary: "A node has little room for new runs; add nodes, or shorten --retention"}
  - interval: 1m
    input_series:
      - {series: 'cutcheck_job_failures_total{job="cutcheck",instance="n1"}', values: '0 0 1+0x30'}
    alert_rule_test:
      - {eval_time: 1m, alertname: CutcheckJobsFailing}
      - eval_time: 10m
        alertname: CutcheckJobsFailing
        exp_alerts:
          - exp_labels: {severity: warning, job: cutcheck, instance: n1}
            exp_annotations: {summary: "A check keeps failing, and will be set aside as unfinished"}
  - interval: 1m
    input_series:
      - {series: 'cutcheck_certificate_expiry_seconds{job="cutcheck",instance="n1"}', values: '1209700-60x30'}
    alert_rule_test:
      - {eval_time: 1m, alertname: CutcheckCertificateExpiring}
      - eval_time: 5m
        alertname: CutcheckCertificateExpiring
        exp_alerts:
          - exp_labels: {severity: warning, job: cutcheck, instance: n1}
            exp_annotations: {summary: "A node's certificate runs out within 14 days"}
  - interval: 1m
    input_series:
      - {series: 'up{job="cutcheck",instance="n1"}', values: '1 0+0x30'}
      - {series: 'up{job="cutcheck",instance="n2"}', values: '1 1 1 1 1 0+0x30'}
    alert_rule_test:
      - {eval_time: 5m, alertname: CutcheckAllNodesDown}
      - eval_time: 7m
        alertname: CutcheckAllNodesDown
        exp_alerts:
          - exp_labels: {severity: critical}
            exp_annotations: {summary: "No node answers Prometheus"}
  # The nodes are gone from service discovery too.
  - interval: 1m
    input_series:
      - {series: 'up{job="cutcheck",instance="n1"}', values: '1 1 1 stale'}
    alert_rule_test:
      - {eval_time: 2m, alertname: CutcheckAllNodesDown}
      - eval_time: 30m
        alertname: CutcheckAllNodesDown
        exp_alerts:
          - exp_labels: {severity: critical}
            exp_annotations: {summary: "No node answers Prometheus"}
  - interval: 1m
    input_series:
      - {series: 'cutcheck_ready{job="cutcheck",instance="n1"}', values: '0+0x30'}
      - {series: 'cutcheck_ready{job="cutcheck",instance="n2"}', values: '1+0x4 0+0x30'}
    alert_rule_test:
      - {eval_time: 9m, alertname: CutcheckNoNodeReady}
      - eval_time: 11m
        alertname: CutcheckNoNodeReady
        exp_alerts:
          - exp_labels: {severity: critical, job: cutcheck}
            exp_annotations: {summary: "No node is ready, so calls get 503; /readyz says why"}
  - interval: 1m
    input_series:
      - {series: 'cutcheck_store_unreachable{job="cutcheck",instance="n1"}', values: '0 1+0x30'}
    alert_rule_test:
      - {eval_time: 1m, alertname: CutcheckObjectStoreDown}
      - eval_time: 3m
        alertname: CutcheckObjectStoreDown
        exp_alerts:
          - exp_labels: {severity: critical, job: cutcheck}
            exp_annotations: {summary: "The object store fails, so uploads and reports get 503; the nodes' logs say why"}
  - interval: 1m
    input_series:
      - {series: 'cutcheck_store_displaced{job="cutcheck",instance="n1"}', values: '0 0 1+0x30'}
    alert_rule_test:
      - {eval_time: 1m, alertname: CutcheckBucketTakenOver}
      - eval_time: 2m
        alertname: CutcheckBucketTakenOver
        exp_alerts:
          - exp_labels: {severity: critical, job: cutcheck}
            exp_annotations: {summary: "Another cluster has taken over this one's bucket, and may delete its runs; stop it"}
  - interval: 1m
    input_series:
      - {series: 'cutcheck_http_requests_seconds_count{job="cutcheck",instance="n1",route="PUT /v1/runs/{run}",status="201"}', values: '0+60x10 600+0x30'}
      - {series: 'cutcheck_http_requests_seconds_count{job="cutcheck",instance="n1",route="PUT /v1/runs/{run}",status="503"}', values: '0+60x41'}
    alert_rule_test:
      - {eval_time: 22m, alertname: CutcheckUploadsFailing}
      - eval_time: 27m
        alertname: CutcheckUploadsFailing
        exp_alerts:
          - exp_labels: {severity: warning, job: cutcheck}
            exp_annotations: {summary: "Nine in ten uploads fail, from overload or a fault; their answers say which"}
