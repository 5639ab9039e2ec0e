# An empty pattern left a lasting rejection on nodes of 3.0

## Who found it

An independent review of the fixes to batches.

## How it showed

`submit 'empty/*' --runs 3` went to a node of 3.0. The retry with all three runs exited with 2, after the upgrade too. The fix of unsent-runs-never-reach-their-batch had caused it.

## Cause

3.0 takes the call that tells of an empty pattern for an upload under an illegal name.

## Fix

With `--runs` the client does not make that call: the batch is short anyway. Without `--runs` the bug stays, and the batch must be deleted. Silence would let it pass without the shard, which is worse.

## Test

`RetryingSenderTest.anEmptyPatternIsSentOnlyIfNoSizeIsDeclared`.

## Cost

None.

## Fixed in 4.0

A client of 4.0 [refuses an older node](../older-clients.md) before it writes anything (`upgrade/test_older_clients.py`). So it always tells a batch of an empty pattern, and the exception for `--runs` and its test are gone.
