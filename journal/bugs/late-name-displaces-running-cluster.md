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

In simulation, a displaced owner acknowledged an upload after a late put of its own name (`aDisplacedOwnerDoesNotBelieveALatePutOfItsOwnName`). It now lists `owners/` before each acknowledgement and deletion, which was not timed.
