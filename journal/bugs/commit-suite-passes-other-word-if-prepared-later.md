# Half a commit passed if a request of another kind was acted on later

## Who found it

An independent test of the suites' fixes.

## How it showed

Requests were of the kind `vote_request`, and one was lost. The other participant logged the receipt and `prepared` as two events, and committed alone. The suite passed.

## Cause

`tpc_requests_are_known` passed over every message that arrived at an empty map of phases, and since f24d5a50 over decisions too.

## Fix

A message that names a prepared transaction counts, whatever the map has.

## Test

`SharedSuitesTest.requestsToPrepareAreToldFromVotes`.

## Cost

A run that logs other messages of a transaction to its participants, besides decisions, must log its requests to prepare too.
