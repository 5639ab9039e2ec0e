# Prometheus alert rules for one cluster. docs/operations.md says what to do about each.
# They assume that the nodes are scraped under the job name "cutcheck".
groups:
  - name: cutcheck
    rules:
      - alert: CutcheckVerdictsDisagree
        expr: increase(cutcheck_alarms_total[1h]) > 0
        labels: {severity: critical}
        annotations: {summary: "Two checks of one run disagreed, which is a bug or bad hardware"}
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
      - alert: CutcheckCatalogLacksRuns
        expr: max by (job) (cutcheck_store_set_aside) > 0
        for: 5m
        labels: {severity: critical}
        annotations: {summary: "The catalog has lost acknowledged runs; run cutcheck cluster rebuild"}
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
        expr: increase(cutcheck_store_damaged[1h]) > 0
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
