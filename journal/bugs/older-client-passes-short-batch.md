# 2.1's client passed a short batch

## Who found it

An independent test of what the release had admitted.

## How it showed

With 1 run of 200, its gate exited with 0.

## Cause

It goes by a digest's groups, and the shortfall was in a field that it does not know.

## Fix

The JSON digest also has the missing runs as a notice of kind `unchecked`.

## Test

`WholeAnswersTest.aDigestsGroupsAloneShowThatRunsAreMissing`, which fails on 3.0.

## Cost

None that was seen.
