# After an upgrade from 2.1, an expired failure read as never asked

Status: fixed. A wrong sentence; the batch never passed.

## Who found it

A reviewer of the upgrade's tests, on giving their meant differences values.

## How it showed

2.1's digest said "runs that did not pass have expired". After the upgrade it said "expired, and never asked this suite", also of the suite that they had failed.

## Cause

The import puts one member without results in their place, and the digest described it like any other. The test took any text there.

## Fix

`BatchTally` has a sentence for that member.

## Test

`test_all_reads_as_it_did_and_the_cluster_goes_on` for `5939ae0c`. Its comparison refuses the answers that were recorded without the fix.

## Cost

That notice has another `key` than in 3.0.
