# A 1.0 node can't read logs and suites in 2.0's forms

Status: open. PROMISE. Nothing acknowledged is lost, no verdict is wrong, and it ends with the upgrade.

## How it showed

In a cluster that is partly upgraded, a 1.0 node answers 422 to a client's logs with maps, and 500 for the reports and summaries of a suite with `highest` or `skew`.
A check of such a run or suite that is given to it stays `running`.

## Cause

1.0 does not know those forms, and answers a client without asking any peer, so no later version can change those answers.
Upgraded nodes could refuse such logs and suites until the last node is upgraded, but would then refuse [what they can keep and check](upgrade-old-peer-rejects-sound-logs.md).

## Test

`open-bugs/old-node-cannot-read-newer-forms/reproduce`, expected to fail.

## Review

By reading. The 422 and the 500 come from 1.0's own code, and can't be mended. A check that stays `running` could be kept from such a node, by placing jobs by version. That was not attempted: it only waits until the node is upgraded.
