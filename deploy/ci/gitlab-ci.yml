# Copy to .gitlab-ci.yml, and add a nightly schedule. It needs a runner that reaches the cluster and has
# cutcheck on its PATH, and the variables CUTCHECK_SERVER, CUTCHECK_CA (of type File: the authority's
# certificate) and CUTCHECK_TOKEN (masked), from: cutcheck token create pay-ci --role write --prefix pay-
# ./simulate stands for your harness, which writes each run's seed to the tags of its manifest.
.cutcheck:
  artifacts:
    when: always
    paths: [cutcheck.html]
    reports:
      junit: cutcheck.xml

# A repeated job keeps its batch. As a further night it would find its own failures old, and pass.
night:
  extends: .cutcheck
  rules:
    - if: $CI_PIPELINE_SOURCE == "schedule" && $CI_COMMIT_BRANCH == $CI_DEFAULT_BRANCH
  script:
    - ./simulate --seeds 200 --out runs
    - >
      cutcheck submit 'runs/*' --server "$CUTCHECK_SERVER" --cacert "$CUTCHECK_CA" --suite pay-ledger.toml
      --batch "pay-night-$CI_PIPELINE_ID" --run-prefix pay- --runs 200 --tag "commit=$CI_COMMIT_SHA"
      --wait --fail-on-new --line main --junit cutcheck.xml --html cutcheck.html

merge-request:
  extends: .cutcheck
  rules:
    - if: $CI_PIPELINE_SOURCE == "merge_request_event"
  script:
    - ./simulate --seeds 20 --out runs
    - >
      cutcheck submit 'runs/*' --server "$CUTCHECK_SERVER" --cacert "$CUTCHECK_CA" --suite pay-ledger.toml
      --batch "pay-mr-$CI_MERGE_REQUEST_IID-$CI_JOB_ID" --run-prefix pay- --runs 20 --tag "commit=$CI_COMMIT_SHA"
      --wait --fail-on-new --base main --junit cutcheck.xml --html cutcheck.html
