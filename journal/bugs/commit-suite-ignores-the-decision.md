# commit-suite-ignores-the-decision

## Who found it

An independent test of the shipped suites.

## How it showed

`suites/two-phase-commit.toml` passed a commit that every participant aborted, and one of which a prepared half vanished in a crash.

## Cause

No question compared the decision with the outcomes, or one coordinator with another. Those about outcomes ranged over the keys that were present, so a key that vanished was seen by none.

## Fix

The suite now asks the whole of atomic commitment: outcomes follow the decision, coordinators agree, a commit is decided, waits for the votes and is carried out, and whoever has ever prepared has an outcome at the end. A phase or decision that no parameter names fails.

A participant that never hears of a transaction has nothing in its map. It is seen only if the request to prepare is logged with its kind and transaction.

In the cookbook, `left_in_doubt` had the same gap, nothing caught a declined payment that was applied, and `acknowledged_but_lost` and `bank_total` raised false alarms when participants forget.

## Test

`SimulatedSuitesTest.commitment`: a seeded protocol with twelve planted bugs, restarts, forgetting and quiet runs, against the definition. The old suite missed eight of the bugs. Four new fixtures are in `fails_on`.

## Cost

Eleven questions instead of four. Logs with other words for the decisions, or further phases, need the new parameters. A participant must log an outcome before it forgets a prepared transaction.
