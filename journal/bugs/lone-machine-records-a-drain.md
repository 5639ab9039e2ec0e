# A machine that is left alone records a drain

## Who found it

The fix of [the other changes on a lone machine](lone-machine-acknowledges-changes.md).

## How it showed

Two keepers had one address, and the third was killed. A pin got 503, but a drain got 202, and the other node showed it, though only one machine had it (P99).

## Cause

A drain is exempt from the rule of two machines. So are expiry, repair and the steps of earlier orders, which the test does not show.

## Fix

The leader refuses every command, and holds back its background work, while the archive can't span [the declared layout](../declared-layout.md). It judges a command by the layout that it leaves,
so the drain of all absent places passes, and no other. A keeper's machine can't be drained then until its server has been replaced, which is the case that showed.

## Test

`LayoutGuardTest`, `DrainTest.aKeepersMachineIsNotGivenUpByTheOnlyOneLeft`, and on real nodes `DrainCommandTest.aMachineThatIsLeftAloneRecordsNoDrainButThatOfAllTheOthers`.

## Cost

On a machine that is left alone, nothing expires or is repaired.
