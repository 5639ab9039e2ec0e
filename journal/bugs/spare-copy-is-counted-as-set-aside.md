# A spare copy counted as set aside

## Who found it

The audit.

## How it showed

After a repair was cut short, a healthy cluster said `set_aside: 2`.

## Cause

A copy on a node that is no replica passed for a stray.

## Fix

It is removed once the replicas confirm theirs, and never set aside.

## Test

`RenamedDisksTest.aSpareCopyIsNoStrayAndGoesOnlyOnceTheReplicasHaveSoundOnes`.

## Cost

Each replica reads the file once.
