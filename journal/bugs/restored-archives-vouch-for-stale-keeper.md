# Two restored archives vouched for a keeper that had been down

## Who found it

An independent review of the fixes to restores.

## How it showed

One node of three was down, and the two others were later restored from copies of `archive` and `store`. The cluster served the first one's old state, with no rebuild and no doubt.

## Cause

Only a rebuild knew that an archive on a node which has heard nothing of its cluster is a copy. A leader's start took it for a witness.

## Fix

A start counts such a holder as away. At first that missed copies on nodes with new ids, as a simulated cluster showed. So it asks whichever member has a holder's disk now.

## Test

`RebuildTest.restoredArchivesDoNotVouchForAKeeperThatWasDown` and `restoredArchivesUnderNewIdsDoNotVouchForAKeeperThatWasDown`.

## Cost

A power cut in a cluster's first moments, before two holders have synced any position, needs `rebuild --force`.
