# A restored catalog is believed until a disk shows that it has lost something

Status: continued as [old-keepers-serve-past-a-change-of-holders](old-keepers-serve-past-a-change-of-holders.md). This file is about 2.1.
Its state then: open; no fix is possible that serves a sound cluster. WRONG until a node that knows is up. Nothing is lost.

## How it showed

In simulation. Two of a run's three replicas take a pin, and go down. The catalog goes back to before that, and the third shows the run without its pin. So it would be for any other lost call.
A suite's edit can then take a lost version's number, which the rebuild reports, and a check that is asked for again can be cancelled by the rebuild.

## Cause

Take a sound cluster whose two nodes went down just before that call, and this one. The catalog and the disks that are up are the same in both, so the nodes act alike, and the sound cluster must serve.

## Fix

None for that. If any disk that is up shows any loss, [all is refused until enough have been compared](restored-catalog-is-read-until-rebuilt.md). So start all nodes after a restore.

## Test

`LostCallsTest.aCallIsMissedThoughAllThatKnowOfItAreDown`, expected to fail.

## Cost

None.

## Review

The argument holds: only two nodes need know of a call, and a sound cluster with more than three nodes must serve while two are down. It did not hold for a tree that is replaced under a session, which is now [a bug of its own](replaced-tree-is-believed-for-a-moment.md).
