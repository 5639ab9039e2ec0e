# late-name-displaces-running-cluster

## How it showed

A late put of the owner's name shut a running cluster out.

## Cause

`catalog` is one key that is written again and again, and one read that found nothing was enough to claim it.

## Fix

`OwnerName`: each name is first claimed under `owners/NUMBER-NAME`. A name that has been outbid is not believed, and the owner writes its own again. A bucket with
another's claim, heartbeat or runs is not unused. Older versions still read and write `catalog` alone.

## Test

`WrongBucketTest.anEarlierNameOfTheOwnerThatArrivesLateDisplacesNobody`, `aSecondClusterThatIsToldOfNoOwnerDoesNotTakeTheBucket`.

## Cost

New: `owners/`, listed when a node binds or `catalog` names another.

## Review

In simulation, a displaced owner acknowledged an upload after a late put of its own name (`aDisplacedOwnerDoesNotBelieveALatePutOfItsOwnName`). Each claim now first puts `outbid/NUMBER`, for which the owner looks before each acknowledgement and deletion. That read was not timed.

A simulated history also refused a rebuild as if a rival were alive. One late heartbeat of the lost cluster was enough for that, so it now takes five in 11 s, or one after 30 s (`lateHeartbeatsAndCountsOfALostStateOnlyDelayItsRebuild`).
A rebuild that is rightly refused takes about 10 s to say so.

That test was seen to fail when one heartbeat refuses, and `slowListingsHoldUpNoPin` when a pin lists the counts.
