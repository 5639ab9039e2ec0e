# The commit suite took a vote for a request to prepare

## Who found it

An independent test of the suites' fixes.

## How it showed

A coordinator that is a participant too prepared its own part as the last yes arrived. `tpc_requests_are_known` failed that healthy run.

## Cause

Any message from a possible coordinator on which its receiver prepares counted as a request.

## Fix

It does not count if its receiver asked its sender to prepare that transaction.

## Test

`SharedSuitesTest.requestsToPrepareAreToldFromVotes`.

## Cost

None known.
