# A catalog that has gone back in time is read until it is rebuilt

Status: open. WRONG until `cutcheck cluster rebuild`. Nothing is lost.

## How it showed

In the races `most_keepers_lost` and `catalog_restored` ([run 13](../promise-checks.md)), and then on one real node. It takes no restore by an operator: it is enough that the one ZooKeeper server
that keeps its folder had lagged. A run that was deleted in the lost time is there again, and a check of it gets 202. A pin is not shown, and an ad-hoc query that was answered is 404.
An issue whose mute was taken back was muted again, so `digest --fail-on-new` exited with 0; that part is fixed.

## Cause

The nodes stay ready, and [refuse only what concerns a run or a check that the catalog lacks](restored-catalog-passes-without-its-runs.md). They put back suites and rejections. The manifests, notes and shared records know of the other changes too, but only a rebuild reads those.

## Fix

Before it serves, a node now puts back the later states of the catalog's mutes and merges (`MissingRunsTest.soIsTheEndOfAMute`). For the rest, none has been tried. What is left to try: a node that finds any note, pin or shared record that the catalog lacks either puts it back before it serves, or closes the cluster as after a total loss.

## Test

`open-bugs/restored-catalog-is-read-until-rebuilt/reproduce`, which is expected to fail. The two races can fail by it too.

## Cost

None yet.
