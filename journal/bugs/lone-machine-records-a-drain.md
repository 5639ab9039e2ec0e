# A machine that is left alone records a drain

## Who found it

The fix of [the other changes on a lone machine](lone-machine-acknowledges-changes.md).

## How it showed

Two keepers had one address, and the third was killed. A pin got 503, but a drain got 202, and the other node showed it, though only one machine had it (P99).

## Cause

A drain is exempt from the rule of two machines. So are expiry, repair and the steps of earlier orders, which the test does not show.

## Fix

Open. A drain is the operator's word that no second machine is left, so refusing it would leave the cluster without a way to take writes again. Nothing else was tried.

## Test

`open-bugs/lone-machine-records-a-drain`, which is expected to fail.

## Cost

None.
