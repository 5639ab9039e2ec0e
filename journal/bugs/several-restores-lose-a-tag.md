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

## Review

Somebody who did not write it tried it on one real node with disks, with and without the fix. Several nodes, a bucket, `2728ba34` and a mixed cluster were not tried, and the short form was only played in the simulator.

- Both tests fail on disks without the fix, and pass with it. Their seeds are fixed. The case with a bucket passes either way.
- Nodes of 2.0 and 1.0 read records with `acks.merged`, took repeated uploads of them, and deleted them. A restart asked for no rebuild. What 1.0 had deleted [came back](rebuild-revives-what-version-one-deleted.md), as without the fix.
- No deletion hit a run that should have stayed, and no run that was never deleted lost its tag, after nine first uploads and up to 15 repeats.
- **A further cost: the tokens use up the 64 that a record recalls sooner, so a deletion can miss sooner.** Nine first uploads were merged, and the first was restored. Then came a repeat with a tag, a backup, more such repeats, a rebuild and a deletion.
  After a restore of that backup and a rebuild, the deleted run was shown again, and one that had been uploaded anew since had its old tag. Four further repeats did that, and one did not. Without the fix eight did, and four did not. It was played once each way, on three runs for each number. This [is open](merged-uploads-use-up-tokens.md).
