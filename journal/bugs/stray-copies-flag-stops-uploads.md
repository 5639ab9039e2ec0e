# One node's higher --copies stopped uploads

## How it showed

By reading [one-nodes-flags-rule-the-cluster](one-nodes-flags-rule-the-cluster.md). A node was once started with `--copies 5`. From then on three nodes needed all three for an upload, and two took none.

## Cause

The highest promise bound the cluster, whether or not it could be kept.

## Fix

A value that two nodes have promised binds as before. One that only one has counts up to three, or up to the number of workers if that is more.

Three always binds, since that is what clients are promised. So a cluster of one with `--copies 1`, which another node has once joined with the default, takes no uploads until that `--id` is started with 1, or stays.

## Test

`ClusterTermsTest.oneNodeThatAsksForTooManyCopiesStopsNoUploadsButTwoAreMeant`.

## Cost

The first node that is restarted with more copies may acknowledge with fewer than its flag says, if the cluster is too small for those.

## Review

With real nodes, such a cluster of one said only "fewer than 2 nodes can store". The 503 now names the node that has promised more, and the way out.
That works with an empty folder too, so the other machine is not needed: `ClusterTermsTest.aRefusalNamesTheNodeThatHasPromisedMoreCopiesAndTheWayOutWorks`, and by hand.
