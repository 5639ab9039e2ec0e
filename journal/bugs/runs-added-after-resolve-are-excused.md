# Runs that joined the last night after a resolution were excused

## Who found it

An independent test of what 4.0 had admitted.

## How it showed

Three failing runs, sent under the last night's name after `--resolve`, exited 0.

## Cause

A repeated gate saw the line only as it was before its own night.

## Fix

It sees later resolutions too. They spare only what its night has excused, while the batch has the same logs.

## Test

`ResolutionsTest.theLastNightKeepsItsAnswerOnlyForTheRunsThatItHad`.

## Cost

That night does not open the bug again, so the next one fails too.
