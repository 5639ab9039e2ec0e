# A restored catalog is believed until a disk shows that it has lost something

Status: open; no fix is possible that serves a sound cluster. WRONG until a node that knows is up. Nothing is lost.

## How it showed

In simulation. Two of a run's three replicas take a pin, and go down. The catalog goes back to before that, and the third shows the run without its pin. So it would be for any other lost call.
A suite's edit can then take a lost version's number, which the rebuild reports, and a check that is asked for again can be cancelled by the rebuild.

A node that keeps its session while its ZooKeeper server's tree [is replaced](healed-split-hides-its-runs.md) also serves for the second or so until it has compared its disk.

## Cause

Take a sound cluster whose two nodes went down just before that call, and this one. The catalog and the disks that are up are the same in both, so the nodes act alike, and the sound cluster must serve.
In the same way, a replaced tree looks like any election until the disk has been read.

## Fix

None for that. If any disk that is up shows any loss, [all is refused until enough have been compared](restored-catalog-is-read-until-rebuilt.md). So start all nodes after a restore.

## Test

`LostCallsTest.aCallIsMissedThoughAllThatKnowOfItAreDown`, expected to fail.

## Cost

None.
