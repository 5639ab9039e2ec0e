# The Raft suite passed replicas that applied different entries

## Who found it

An independent test of the clients and connectors.

## How it showed

A leader applied an uncommitted entry that the next replaced. It passed if the others applied two entries in one event.

## Cause

States were compared only at equal `applied`, and entries only once committed.

## Fix

An entry that is applied beyond `commit` is compared with what others have applied there, in the suite and in the recipe.

## Test

The fixture `raft-applied-uncommitted`, and `CookbookTest.aDisguisedBugIsFound`. Both failed first.

## Cost

None that showed: the question takes about a second on 60,000 events.
