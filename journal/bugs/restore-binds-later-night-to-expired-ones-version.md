# A restore gives a later night the version of an expired one of its name

Status: [gone since 3.0](../one-history.md#what-became-of-21s-32-known-issues): nothing is merged, and a catalog that went back serves nothing. This file is about 2.1.
Its state then: open. WRONG. P60.

## How it showed

The tester of [a fix](restore-loses-a-lone-binding.md#review) found it on real nodes, with and without that fix. The catalog was copied while `night` had `s` bound to version 1. That batch expired, the suite was edited, and a later `night` bound `s` to version 2.
After a restore of the copy and its rebuild, which exited with 0, `s` meant version 1 in `night`. After a deletion in place of the expiry, it kept version 2.

## Cause

By reading. The rebuild merges both batches, and `SuiteBindingTable.restore` overwrites nothing. Only a deletion's ids mark a binding as left over.

## Fix

None. One was built: a manifest's bindings replaced the catalog's if the manifest had a later start for the batch. With it the test below passed, and so did the rest of `LaterBindingTest`.

But a later start does not show that the earlier batch has ended. In simulation a night bound version 1, and too old a catalog was restored, in which the night began again with version 2. Then the right copy was restored and rebuilt.
With the change the night passed to version 2, on disks and with a bucket. Without it, it kept version 1. That history bound the name directly, without the guard that a node asks first, but that guard [has gaps](restore-loses-a-lone-binding.md#limits).
The change also trusts the clocks that gave the two starts. So it was dropped. A safe fix needs a lasting record that the earlier batch has ended, which was not tried.

## Test

`LaterBindingTest.aLaterBatchKeepsItsVersionIfARestoreBringsBackAnExpiredOne`, on disks and with a bucket, which is expected to fail.

## Cost

None.
