# Prometheus alert rules for one cluster. docs/operations.md says what to do about each.
# They assume that the nodes are scraped under the job name "cutcheck".
groups:
  - name: cutcheck
    rules:
      - alert: CutcheckVerdictsDisagree
        expr: increase(cutcheck_alarms_total[1h]) > 0
        labels: {severity: critical}
        annotations: {summary: "Two checks of one run disagreed, or the catalog lacks a client's receipt: see alarms in /v1/cluster"}
      # With no node up, the other rules have nothing to go by, and fall silent.
      - alert: CutcheckAllNodesDown
        expr: absent(up{job="cutcheck"} == 1)
        for: 1m
        labels: {severity: critical}
        annotations: {summary: "No node answers Prometheus"}
      - alert: CutcheckNoNodeReady
        expr: max by (job) (cutcheck_ready) == 0
        for: 5m
        labels: {severity: critical}
        annotations: {summary: "No node is ready, so calls get 503; /readyz says why"}
      - alert: CutcheckObjectStoreDown
        expr: max by (job) (cutcheck_store_unreachable) > 0
        for: 1m
        labels: {severity: critical}
        annotations: {summary: "The object store fails, so uploads and reports get 503; the nodes' logs say why"}
      - alert: CutcheckBucketTakenOver
        expr: max by (job) (cutcheck_store_displaced) > 0
        labels: {severity: critical}
        annotations: {summary: "Another cluster has taken over this one's bucket, and may delete its runs; stop it"}
      - alert: CutcheckUploadsFailing
        expr: >-
          sum by (job) (rate(cutcheck_http_requests_seconds_count{route="PUT /v1/runs/{run}",status=~"5.."}[5m]))
          > 0.9 * sum by (job) (rate(cutcheck_http_requests_seconds_count{route="PUT /v1/runs/{run}"}[5m]))
        for: 10m
        labels: {severity: warning}
        annotations: {summary: "Nine in ten uploads fail, from overload or a fault; their answers say which"}
      - alert: CutcheckNoZooKeeperLeader
        expr: sum by (job) (cutcheck_leader) != 1 and max by (job) (cutcheck_zookeeper_servers) > 0
        for: 1m
        labels: {severity: critical}
        annotations: {summary: "No majority of the ZooKeeper servers is up, so calls get 503"}
      - alert: CutcheckZooKeeperServerDown
        expr: max by (job) (cutcheck_zookeeper_servers_down) > 0
        for: 10m
        labels: {severity: critical}
        annotations: {summary: "A ZooKeeper server is gone, and the next reboot may stop the cluster"}
      - alert: CutcheckCatalogStopped
        expr: max by (job) (cutcheck_catalog_stopped) > 0
        for: 1m
        labels: {severity: critical}
        annotations: {summary: "The catalog has gone back, so calls get 503; run cutcheck cluster rebuild"}
      - alert: CutcheckArchiveLacksACopy
        expr: max by (job) (cutcheck_catalog_under_replicated) > 0
        for: 15m
        labels: {severity: warning}
        annotations: {summary: "The catalog's archive lacks a copy; start or add a node, or make room on its disk"}
      - alert: CutcheckNodeDown
        expr: up{job="cutcheck"} == 0
        for: 10m
        labels: {severity: warning}
        annotations: {summary: "A node does not answer Prometheus"}
      - alert: CutcheckNodeNotReady
        expr: cutcheck_ready == 0
        for: 5m
        labels: {severity: warning}
        annotations: {summary: "A node is not ready; its /readyz says why"}
      - alert: CutcheckRunsLackCopies
        expr: max by (job) (cutcheck_store_under_replicated) > 0
        for: 15m
        labels: {severity: warning}
        annotations: {summary: "Runs have too few copies, or their logs are missing from the bucket"}
      - alert: CutcheckDamagedFiles
        expr: increase(cutcheck_store_damaged_total[1h]) > 0
        labels: {severity: warning}
        annotations: {summary: "A disk or the object store returned wrong bytes"}
      - alert: CutcheckDiskNearlyFull
        expr: cutcheck_store_free_bytes / (cutcheck_store_free_bytes + cutcheck_store_bytes) < 0.15 or cutcheck_store_free_bytes == 0
        for: 15m
        labels: {severity: warning}
        annotations: {summary: "A node has little room for new runs; add nodes, or shorten --retention"}
      - alert: CutcheckJobsFailing
        expr: increase(cutcheck_job_failures_total[1h]) > 0
        labels: {severity: warning}
        annotations: {summary: "A check keeps failing, and will be set aside as unfinished"}
      - alert: CutcheckCertificateExpiring
        expr: cutcheck_certificate_expiry_seconds < 14 * 86400
        labels: {severity: warning}
        annotations: {summary: "A node's certificate runs out within 14 days"}
