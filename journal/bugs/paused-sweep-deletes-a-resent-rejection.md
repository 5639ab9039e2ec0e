# A paused sweep deleted a rejection that was sent anew

## How it showed

A tester of [that fix](sweep-deletes-a-fresh-rejection.md#review) found it, on real nodes. The sweeping node was paused while the batch was deleted and sent again. The gate then exited with 0.

## Cause

A znode that is made anew has the version of the old one again.

## Fix

Each new rejection also changes the version of `/batches`, and the sweep deletes only while that is as it was before it read the entries. A node of an older version does neither.

## Test

`BatchRejectionsTest.norDoesOneThatComesAgainWhileTheOldOneExpires`, whose second case failed without the fix.

## Cost

One more write in a rejection's transaction. A rejection in any batch can put the expiry of old ones off to the next sweep.

## Review

Run with real nodes. **Nothing broke.** The first script kept the rejection in six attempts of six. So did four in which a node was paused in a `DELETE` of the batch, though each pause came only after the old rejections had gone.
All 912 rejections, up to twelve at once at three nodes, got 422. Beside three new ones a second, 150 old ones took three sweeps to expire. The test fails without the condition.

By reading, the note of a batch's expired runs is made without changing that version. To lose one, a node would have to be paused for longer than `--retention`. That was not run.
