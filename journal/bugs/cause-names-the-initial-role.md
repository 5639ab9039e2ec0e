# A key names the role that a process started with

## Who found it

A trial of 3.1 on etcd's Raft.

## How it showed

A bug of a deposed leader was filed as `"on get" sending ok on follower`.

## Cause

The key took the first value of `role`.

## Fix

It takes the value after the event.

## Test

`CauseTest.theDefaultNamesTheRoleAtTheEvent`.

## Cost

Where roles change, these fingerprints are new once after the upgrade.
