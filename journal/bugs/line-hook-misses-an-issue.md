# A line's hook missed the issue of a batch that got its line later

## Who found it

An independent test of the operator's tools.

## How it showed

A batch was gated without a line, and then as a night. The hook for that line never got `issue.reported`.

## Cause

The event counted as announced, though no hook of a line could have wanted it.

## Fix

Its mark says whether the batch had a line. If not, the hooks of the line are told at the next gate.

## Test

`WebhooksTest.aLinesHookHearsOfAnIssueThoughItsBatchWasFirstGatedWithoutTheLine`.

## Cost

None.
