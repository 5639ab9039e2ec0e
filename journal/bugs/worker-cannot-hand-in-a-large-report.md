# No node accepted a worker's large report

A second report of [this bug](worker-cannot-deliver-a-large-report.md), which has the cause, the fix, the tests and the cost.
