# A rebuild could bring an expired batch back empty

Status: fixed. It lost nothing.

## How it showed

A tester of [a fix](expired-failure-leaves-a-passing-night.md#review) found it, on real nodes, in 2 of 9 runs. That fix had caused it. The catalog was lost just after the batch had gone. A new night of its name took the old place among the nights. No false pass was shown.

## Cause

A stale copy of the shared records has the batch's entry for expired runs, and only the catalog knew that it had gone.

## Fix

A copy of that entry never makes a batch. It names its batch's start, and goes to no batch with another start if that one is known to have been deleted or to have expired.

The sweep stores a note when a batch has expired, after which no copy of the shared records dates a later batch by that start. Its id is not that of a deletion, so it names no run, rejection or binding, and hides no batch of a restored catalog.
As after any note of its kind, a rebuild removes a batch of that name only if it is quite empty, which the sweep does too.

Narrower gaps, by reading: the note follows the removal, and is not repeated if it fails. A stale copy's ordinary rejections still bring their batch back, which then does not pass.
A node that starts between a loss and the rebuild can give a later night the old one's entry. A node of 2728ba34 that starts or rebuilds takes the entry's note for an ordinary rejection.

## Test

`ExpiredFailuresTest.aBatchThatHasGoneIsNotBroughtBackByAStaleCopy` and `ExpiryAfterLossTest.aLaterNightHasNeitherThePlaceNorTheDoubtOfAnExpiredOneOfItsName` fail without the fix.
On a real node the race did not show in one run, so the stale copy was put back by hand. The batch came back without the fix, and did not with it.

## Cost

One small note for each batch that expires, and one more read for each batch of a copy in a rebuild.

## Review

Read, and run on real nodes by somebody who did not write it. With the stale copy put back by hand the batch stays away, and a new night of its name is the newest. Its tests were not run without the fix.
The note of an expiry took or hid no later night, through restarts and a lost catalog, on disks and with a bucket. Nor did it beside nodes of 2.0 and 2728ba34, or on a node that went back to 2728ba34. A restored catalog that had the batch kept it, with its doubt.
The gap in which a later night gets the old one's entry was [wider than is said above](expired-failures-doubt-is-lost.md#review).
