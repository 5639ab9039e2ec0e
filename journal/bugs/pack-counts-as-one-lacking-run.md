# `under_replicated` counted a pack as one run

## Who found it

An independent test of 3.0 on real processes.

## How it showed

100 runs that lacked a copy showed as 10 or fewer, under the names of packs.

## Cause

A file's folder was taken for its run.

## Fix

`RunsOfFiles` names a pack's runs by its uses, for `under_replicated` and for drains.

## Test

`PackedRunsTest.eachOneThatLacksACopyIsNamed`.

## Cost

A node looks up 2,000 packs at most, within about 2 s. Further ones count as one run, as packs still do in a node's `runs` and `set_aside`.
