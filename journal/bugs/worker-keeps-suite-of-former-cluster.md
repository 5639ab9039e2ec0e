# A worker kept the suite of a former cluster

A second report, by another independent test of workers, of [this bug](worker-asks-the-former-clusters-suite.md), which has the cause, the fix, the tests and the cost.
