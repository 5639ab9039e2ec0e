# Copy to .github/workflows/cutcheck.yml. It needs a runner that reaches the cluster and has cutcheck
# on its PATH, the variables CUTCHECK_SERVER and CUTCHECK_CA (the authority's certificate), and the
# secret CUTCHECK_TOKEN, from: cutcheck token create pay-ci --role write --prefix pay-
# ./simulate stands for your harness, which writes each run's seed to the tags of its manifest.
name: cutcheck
on:
  schedule:
    - cron: "0 2 * * *"
  pull_request:

permissions:
  contents: read

env:
  SERVER: ${{ vars.CUTCHECK_SERVER }}
  CA: ${{ vars.CUTCHECK_CA }}

jobs:
  night:
    if: github.event_name == 'schedule'
    runs-on: self-hosted
    steps:
      - uses: actions/checkout@v4
      - run: ./simulate --seeds 200 --out runs
      # A repeated job keeps its batch. As a further night it would find its own failures old, and pass.
      - name: Fail on what is news, and record the night
        env:
          CUTCHECK_TOKEN: ${{ secrets.CUTCHECK_TOKEN }}
        run: |
          printenv CA > ca.pem
          cutcheck submit 'runs/*' --server "$SERVER" --cacert ca.pem --suite pay-ledger.toml \
            --batch "pay-night-$GITHUB_RUN_ID" --run-prefix pay- --runs 200 --tag "commit=$GITHUB_SHA" \
            --wait --fail-on-new --line main --junit cutcheck.xml --html cutcheck.html
      - if: ${{ !cancelled() }}
        uses: actions/upload-artifact@v4
        with:
          name: cutcheck-${{ github.run_attempt }}
          path: cutcheck.*ml

  pull-request:
    # A fork gets no secrets, and its code should not run beside the cluster.
    if: github.event_name == 'pull_request' && github.event.pull_request.head.repo.full_name == github.repository
    runs-on: self-hosted
    steps:
      - uses: actions/checkout@v4
      - run: ./simulate --seeds 20 --out runs
      - name: Fail on what main does not have
        env:
          CUTCHECK_TOKEN: ${{ secrets.CUTCHECK_TOKEN }}
        run: |
          printenv CA > ca.pem
          cutcheck submit 'runs/*' --server "$SERVER" --cacert ca.pem --suite pay-ledger.toml \
            --batch "pay-pr-$GITHUB_RUN_ID-$GITHUB_RUN_ATTEMPT" --run-prefix pay- --runs 20 --tag "commit=$GITHUB_SHA" \
            --wait --fail-on-new --base main --junit cutcheck.xml --html cutcheck.html
      - if: ${{ !cancelled() }}
        uses: actions/upload-artifact@v4
        with:
          name: cutcheck-${{ github.run_attempt }}
          path: cutcheck.*ml
