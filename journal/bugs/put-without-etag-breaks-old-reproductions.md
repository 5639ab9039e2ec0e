# A store that sends no ETag could store nothing

## Who found it

An independent test of the fixes.

## How it showed

Every put to such a mock failed.

## Cause

The first fix of [failed-put-under-200-is-acknowledged](failed-put-under-200-is-acknowledged.md) refused those puts outright.

## Fix

They are read back.

## Test

`ServiceQuirksTest`, whose mock sends none.

## Cost

One get for each such put.
