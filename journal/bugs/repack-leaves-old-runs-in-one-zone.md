# Old runs moved into one zone while another was down

## Who found it

A review of the source.

## How it showed

On simulated nodes. With all zones but one down, a pack of which one run was deleted was written again there. The copies in the other zones no longer counted, so the loss of that one zone would have taken runs that were acknowledged in two.

## Cause

`Repacker` asked no more of the new pack than of an upload.

## Fix

It waits while the members are in one zone and an undrained node is in another. Saving the parts of a damaged pack does not wait.

## Test

`SpreadTest.aPackThatHasACopyInAZoneThatIsDownIsNotWrittenAgainWithoutOne`, which failed before.

## Cost

A deleted run's bytes stay in its pack until a second zone is back, or the absent nodes are drained. That breaks P116, and `SpreadTest.aDeletedRunsBytesLeaveTheirPackThoughOneZoneIsLeft` is expected to fail.
Not yet tried: write the pack again at once, and have the other zones keep the old one until the new one has reached them.

## Since 4.0

A zone that is left alone [acknowledges nothing](../declared-layout.md), so no deletion either, and P116 holds. `Repacker` has no rule of its own any more: a new pack needs two zones as any file does.
