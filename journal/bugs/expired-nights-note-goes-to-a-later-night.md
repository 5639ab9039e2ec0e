# An expired night's note went to a later night of its name

Status: fixed, but for a second rebuild within about a minute. WRONG: a false doubt, which can end as a false pass. [A fix](expired-failures-doubt-is-lost.md) caused it.

## How it showed

The tester of that fix found it, on real nodes. The catalog was lost between a night's last expiry and the sweep of batches, or a copy from before that night was restored. A sound night of the same name then gave 3 after the next restart. Once it had gained a run it counted as in use, and passed after its own failure had expired.

## Cause

A note went to a batch with any start, unless the catalog knew that the note's own had gone.

## Fix

A note goes to no batch that began after the start which it names (`ExpiredRuns.restore`). The tester wrote that, and one of the authors read it and wrote its test.

That does not help if a second rebuild comes while the copies of the shared records are still the lost catalog's. They give the later night the old one's start, and the note with it. Nothing more was built: a copy's start is also what puts a night that has gone on during the loss back in its place, and nothing tells the two apart once the night's end is lost.

## Test

`ExpiryAfterLossTest.norTheDoubtIfTheCatalogWasLostBeforeThatOneHadGone` fails without the fix, on disks and with a bucket. Both first cases pass with it on real nodes. `evenIfItIsRebuiltAgainAtOnce` is expected to fail.

## Cost

None.

## Review

A tester who had not written it reran the case of the lost catalog, which passed. On one real node, a copy from before a night was restored, and its remaining run was uploaded again before the rebuild, which gave the batch a later start.
After the rebuild the night gave 3: also with a restart in between, with a bucket, and with shared records from before the night. A lost catalog refused the upload, and after a restart and the rebuild the doubt was listed.
Not run: several nodes, wrong clocks, and the test without the fix.
