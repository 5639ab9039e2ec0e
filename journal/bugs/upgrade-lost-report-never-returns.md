# An earlier engine's lost report never comes back if a status would change

Status: open

## How it showed

1.0 left a question `incomplete` that this version decides. Once the report's files were lost, it was 503 for good, with an alarm.

## Cause

`VerdictPublisher.upholds` compares with the catalog's letters whatever engine wrote them. Related: `merge` labels a report that two engines worked on
with the first one's name.

## Fix

Not attempted yet. The record must name its engine. A recorded `incomplete`, `never_held` or `avoidable` can then be published with a note. A recorded
`held` that this engine can't decide has no witness to show, and needs another answer.

## Test

`open-bugs/upgrade-lost-report-never-returns/reproduce`, which is expected to fail.
