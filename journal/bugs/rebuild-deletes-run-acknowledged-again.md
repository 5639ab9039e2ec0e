# rebuild-deletes-run-acknowledged-again

## How it showed

A run was deleted, and its name given to other logs. The catalog was restored to before that, and the first run was uploaded again and pinned. The rebuild deleted it.

## Cause

The later run's manifest names the deleted one by its nonce, and the repeated upload kept that nonce.

## Fix

A repeated upload looks whether a stored manifest says that the run was deleted. If so, it gets a new nonce, and the rebuild reports the clash.

## Test

`RetentionAfterLossTest.aDeletionThatARestoreHasLostSparesTheRunOnceThatIsAcknowledgedAgain`, on disks and in a bucket.

## Cost

A repeated upload reads the bucket's manifests, or the node's own, and asks the replicas if they had lost the logs; not measured. The answer to `/peer/knowledge/RUN` has `deleted`.
If nobody who knows of the deletion answers, the nonce stays, and the [token](rebuild-forgets-acknowledged-calls.md) of the repeated upload spares the run.

## Review

Tried in simulation: a pin when nobody who knows of the deletion can be asked, and the return of the catalog that made the deletion. Both need the
[notes and tokens](rebuild-forgets-acknowledged-calls.md), and `CallsAfterLossTest` has them.
