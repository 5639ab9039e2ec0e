# A replaced keeper added itself again

## Who found it

An independent test of the operator's tools.

## How it showed

A node that still had `--add-keeper` was replaced and restarted. It became a server again, and none can be removed.

## Cause

The flag acted once in each process.

## Fix

The `keeper` folder notes by which flag its server joined, and the same flag does nothing more. That holds for `--replace-keeper` too.

## Test

`MembershipTest.anAddedServerThatLosesItsPlaceGoesOnAsAnOrdinaryNode`, which now restarts it.

## Cost

To add such a node again on purpose, delete its `keeper` folder. One that has served only under 3.0 has no note.
