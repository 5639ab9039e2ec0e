# A known stale read excuses lost writes

## Who found it

A trial of 3.1 on etcd's Raft.

## How it showed

With a stale read open on main, pull requests that lost acknowledged writes passed the gate.

## Cause

A register's key had only the kind of anomaly.

## Fix

It also has the sorts of event that sent the answers, and a question can [state its cause](../stated-causes.md).

## Test

`CauseTest.theDefaultTellsAStaleReadFromALostWrite`.

## Cost

These fingerprints are new once after the upgrade, and one bug may have two or three.
