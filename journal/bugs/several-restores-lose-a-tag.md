# A tag could still get an earlier value after several restores

Status: fixed. LOST DATA: a tag's last value.

## How it showed

A developer found it in `CallsBeforeRebuildTest.andAfterRandomUploadsAndRestores`, on disks: seven uploads of one run, with right clocks, between random restores and rebuilds.
Seed 23 ended with `t=v4` for `t=v5`. The test plays seeds 0 to 19. With the first form of [another fix](restored-deletion-clears-a-later-rejection.md), which changed a rebuild's steps, seed 14 failed too. That form is gone, and that history was not examined.

The short form has three first uploads A, B and C of the same logs, each with a value of `t`, and a restore before each:

1. A rebuild merges them, and C's value replaces B's.
2. A restore brings A back, and a repeated upload sets `t` once more.
3. A restore brings B back, and a rebuild ends with C's value.

## Cause

After [the earlier fix](second-restore-loses-a-reuploaded-runs-tag.md), a lost run stood only for the first uploads from which it still had a value. So the call in step 2 named C as lost, and not B.
B had named A, and so passed for the later of the two. The record took the call's token without its value, and then C's value over B's.

## Fix

A record recalls the first uploads with tags that a rebuild has merged into it (`acks.merged`), and the lost run stands for these too. The rules of order are unchanged.

## Test

`CallsBeforeRebuildTest.andIfARestoreBringsBackAValueThatARebuildHadReplaced` plays the short form, and `alsoInAHistoryThatOnceLostATag` seed 23. Both fail on disks without the fix.
With it, 348 random histories on disks and 300 with a bucket kept every tag.
On one real node, the short form left all 12 runs with the last value; it was not played there without the fix.

## Cost

No further request. Up to eight numbers in a record that a rebuild has merged, and a token for each in an upload that comes while it is lost.
Older nodes ignore the field and drop it when they write, which leaves the former order. So does a ninth merged upload, for one of the others. The limits that the earlier fix names remain.
