# Each edit, mute and binding waited for an export of all shared records

## How it showed

In the check of promises (seed 38003), with some 150 versions and 100 batches, edits of suites took 3 to 10 s, and one mute 174 s.
It came with the fix of [rebuild-forgets-suite-edit](rebuild-forgets-suite-edit.md), and was in no release.

## Cause

To store one change, its node and a peer each read every suite and batch from the catalog. A peer that took over 2 s was given up, and the
next began the same.

## Fix

The change itself is sent (`/peer/shared-records?change=1`), and added to each node's copy. The whole export stays in the background. Merging it
with the earlier copy asks the catalog only about batches in which the two differ.

## Test

`SharedRecordsAfterLossTest.anEditWaitsNoLongerForAllThatWasStoredBefore`.

## Cost

A peer of 2.0 still reads all records. So does a batch's first binding on a bucket, once. A node still rewrites its whole file for each change.

## Review

Three real nodes took suites, edits, drafts, bindings, mutes and unmutes, each through a random node. Their state was read, and all were killed. Every keeper's folder and one
whole disk were wiped, and the catalog was rebuilt. With each node as that one, the suites, versions, batches' summaries and issues were as before.
In two more such rebuilds, nine batches that had been deleted and begun again after an edit kept their new binding, and two nights kept their order though the later had the oldest run.
Nothing broke. A bucket, older peers and a kill during a call were not tried.
