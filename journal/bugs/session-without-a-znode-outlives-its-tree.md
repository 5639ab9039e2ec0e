# A keeper went on without asking the archive, after the other two had lost their disks

## Who found it

A rehearsal of the procedure for the loss of most keepers.

## How it showed

Two of three machines were replaced by empty ones within seconds, while the third kept running. The cluster served at once, and asked for no rebuild, though two of the archive's three holders were blank. Had the third lagged, acknowledged calls would have been missing in silence (P105).

## Cause

A keeper skips that check while a session of its own has lasted, since all sessions end when ZooKeeper's tree may have gone back. But `SessionEnder` took them from `ZKDatabase.getSessions`, which lists only those that own a znode. That session owns none. The tests' sessions all owned one, and the simulator ends every session. 3.0 has the same bug.

## Fix

`SessionEnder` ends every session that has a timeout.

## Test

`SessionEndTest` now has a session without a znode in each case. Five of its seven fail without the fix. `test_replacing_most_keepers` is the rehearsal.

## Cost

Such a cluster now waits for `cluster rebuild --force`, as documented.
