# A node that once ran alone led a second ensemble

## How it showed

A new machine was first started without `--keepers`. With the right command it still elected itself, and nodes that reached it answered 404.

## Cause

Its folder held an ensemble of one, which its restart marker showed to be current.

## Fix

Such a folder does not start while `--keepers` names others, and gives way to their majority: see [keeper-from-before-a-rebuild-takes-over](keeper-from-before-a-rebuild-takes-over.md).
While the node still runs alone, a node that reaches its server answers 503 and names it (`Coordination.strayServer`), until it is stopped.

## Test

`ForeignDiskTest.aServerThatOnceRanAloneJoinsTheOthers`, and `EnsembleSurveyTest`.

## Cost

A cluster of one whose `--keepers` names more used to run, with one server. It now waits, and says what to do. One more read for each new session.

## Review

Under load, the node's *store* could stay foreign for good, in two ways. No data was lost. Both are mended, each with a test that failed before.

- While it ran alone, its last session kept it a member of the real cluster, which stored copies on it. Calls between nodes now name both sessions, and get 421
  unless one node knows the other's (`PeerGuard`; `OwnNameTest.aMemberThatIsNowOfAnotherClusterTakesNoCopy`). So a restarted node answers no peer until it has joined.
  Callers of earlier versions name no session, and are answered as before.
- Back in the cluster with an empty store, it was given a copy before it had bound that store. A store that started empty now takes the present catalog
  (`GarbageCollectorTest.aStoreThatStartedEmptyIsNotForeignForItsFirstCopy`). Since a crash could come between that copy and the binding, it also takes no copy before it is bound (`ReusedFolderTest`).
