# A node that once ran alone led a second ensemble

## How it showed

A new machine was first started without `--keepers`. With the right command it still elected itself, and nodes that reached it answered 404.

## Cause

Its folder held an ensemble of one, which its restart marker showed to be current.

## Fix

Such a folder does not start while `--keepers` names others, and gives way to their majority: see [keeper-from-before-a-rebuild-takes-over](keeper-from-before-a-rebuild-takes-over.md).
While the node still runs alone, a node that reaches its server answers 503 and names it (`Coordination.strayServer`), until it is stopped.

## Test

`ForeignDiskTest.aServerThatOnceRanAloneJoinsTheOthers`, and `SurveyTest`.

## Cost

A cluster of one whose `--keepers` names more used to run, with one server. It now waits, and says what to do. One more read for each new session.
