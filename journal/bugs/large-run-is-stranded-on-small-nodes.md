# A run that only the largest node could read was never checked again

## Who found it

An independent check of clients' records against the promises, on real nodes.

## How it showed

While the large node was away, repair gave its copy to a small one. The check then went round the small replicas, exhausted each heap, and stayed set aside after the large node was back.

## Cause

Only uploads looked at the nodes' memory. Five places chose a job's owner without it.

## Fix

Every claim passes `CheckTable.put`, which now gives the job to a node that can hold the run, replica or not. While none is up it belongs to nobody, and makes no attempt. Thieves pass it over. A job that 3.0 has stranded moves at its next attempt or request, and starts afresh. A run that is beyond every node's limits is tried as before.

## Test

`UnequalNodesTest`, which fails without the fix.

## Cost

Such a job waits for a large node that is gone for good, until that is drained.
