# A held-back call undid later ones after a restore, though it said when it was sent

Status: fixed

## How it showed

A tester of every promise found it in a racing load, in which four deleted runs came back in one restore. A call with `Cutcheck-Sent-At` was held back, an older `keeper` folder was restored, and work went on.
Then the call arrived and was served. A deletion destroyed a new run of its name, an upload brought a deleted run back, and an unpin undid a pin.

## Cause

A position was the catalog's id and the number of a transaction. A restored catalog keeps its id, and gives out the lost numbers again. So the call was refused only until the new history was as long as the lost one.
After that the [marks](late-calls-undo-later-ones.md) of the lost history were gone, and those of the new one looked earlier than the call. A call from before the copy was never refused, though the marks that it had to yield to were lost too.

## Fix

A restored catalog must elect a leader before it serves. The first node that sees a transaction of a new epoch writes a random name, the *era* (`CatalogEra`), and every position and arrival has that name.
Each transaction of a call is conditional on its era, and a call of another one gets 503. The epoch's own number would not do, since a restore repeats it.
A lone server of an external ZooKeeper has no epochs, so there each new connection of a node begins an era.

A batch's deletion that is decided goes on in any catalog that has the decision, or an election would leave half a batch.

## Test

`MarkTableTest.aDeletionFromALostHistorySparesARunOfTheNewOneHoweverLongThatGets`, `anUploadUndoesNoDeletionWhoseMarkARestoreHasLost` and `withoutEpochsANewConnectionTellsOfTheRestore`.
`aDeletionOfABatchThatIsDecidedOutlastsAnElection` guards the exception. The tester's four cases now get 503 from a real node.

## Cost

An election can't be told from a restore. So a write that is under way during one gets 503, once, and a long upload is sent again. The clients ask for a new position at each attempt. The page asks once for each click, so such a click fails and has to be repeated.
One more transaction for each election, and one more condition in each of a call's.

The znode `/era` is new, and so are the era in a position and in the `arrival` of an upload that is passed on. A position without one, from an earlier build of 2.1, is judged as before. Such a build refuses a position that has one; the clients write to the node that they have asked.

## Review

Read, and run on real nodes, by a tester who did not write it. The held-back deletion, upload and unpin get 503, and the racing load that first showed it passes (12,683 attempts, 419 late copies, two restores).
Three nodes were killed in turn, five times, each time just after a batch's deletion had begun. All five deletions ended with 200, none of 50 writes afterwards was refused, and the era changed in three rounds and never at a node's return.
In a rolling upgrade from 1.0 with three kills, the era refused 11 of 7,203 attempts and three late copies; the 11 all within seconds of a node's kill or stop.
Not tried: an external ZooKeeper, a long upload, and the tests without the fix. No existing test was made weaker.
