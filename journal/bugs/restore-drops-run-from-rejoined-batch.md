# A restore takes a run out of a batch that it has joined again

LOST DATA, and a false pass.

## How it showed

The tester who checked every promise found it, under load, after a rolling upgrade from 2.0. A failing run has left a deleted batch, the `keeper` folder is copied, and the run is uploaded into that batch again.
After the restore and a rebuild the batch lacks it, and passes. That needed a record that 2.0 had written last, or more than 64 repeated uploads since the copy.
With such a record, a batch that was deleted after the copy also came back. Tags kept their earlier values in both cases.

## Cause

`RecordMerger` left the catalog's side wherever [the tokens](restore-forgets-unordered-changes.md) could not tell the order. A record of an older version has none, and a record keeps only 64.

## Fix

- The tokens that follow an older version's record have its state as their origin. So all copies that began there are ordered, also with the record itself and with what it becomes between the restore and the rebuild.
  The first token moves the record's clock by a millisecond, so an older version that drops the tokens can't bring that state about again.
  That made a run which 1.0 then deleted count as missing, so only a clock 100 ms beyond that version's last sighting now counts as later.
- `leftBatches` counts how often a batch was left after a joining without a token. Of two copies with one origin, the one that has left it more often is the later.
- The call that has last set a tag or joined a batch has a time of day, which is later than all that the record had before. It decides where the tokens have run out or have different origins.
  A wrong clock can't misorder two calls of one history.
- If two histories have both joined a batch, and only the catalog's has left it, the later joining decides.
- A copy that an older version has put into a batch again wins if it was acknowledged at a later tick of the cluster's clock.

Pins are ordered by `pinChanges`, which needs no tokens, and were not affected.

## Test

`UnorderedCopiesTest`, on disks and in a bucket. The tester's three cases were run again on a real node, with 54240ace.

## Cost

A record has a new field, `acks.times`, of 35 bytes for each repeated upload that is still the last to have set a tag or joined a batch. Other versions drop it.
Without it, a copy that has run out of tokens counts as later than a record that has not.

What an older version has itself answered after the copy is [still not always ordered](older-versions-changes-stay-unordered.md): a tag's new value, and a joining within the tick of the run's last upload, since it leaves nothing that a stale copy would lack.

## Review

Read, and run on real nodes, by a tester who did not write it. The three original cases pass, and so does the racing load that first showed it (8,454 attempts: an upgrade from 2.0, a lost catalog, a restored one).
With a retention of 20 s, across an upgrade from 2.0, 24 runs went 24.7 to 30.7 s after their last upload, so none early. Runs that 1.0 or 2.0 deleted after newer nodes had acknowledged them again stayed 404.
Not tried: wrong clocks, a bucket, and the tests without the fix. No existing test was made weaker.
