# Half a commit passed if a request of another kind was acted on later

## Who found it

An independent test of the suites' fixes.

## How it showed

Requests were of the kind `vote_request`, and one was lost. The other participant logged the receipt and `prepared` as two events, and committed alone. The suite passed.

## Cause

`tpc_requests_are_known` passed over every message that arrived at an empty map of phases, and since f24d5a50 over decisions too.

## Fix

A message that names a prepared transaction counts, whatever the map has.

That failed a sound run whose requests to prepare have no fields, if other messages name the transaction. Such requests are now accepted. So that a heartbeat
can't pass for one and hide a lost request, `tpc_commit_is_carried_out` no longer depends on the word: where a transaction has no request of the known kind,
whoever a coordinator has told of it before the decision must commit it.

## Test

`SharedSuitesTest.requestsToPrepareAreToldFromVotes` and `aRequestToPrepareNeedsNoFields`. A quarter of `CommitSimulator`'s runs ask without fields.

## Cost

A run without requests of the known kind fails if a coordinator names an undecided transaction to a process that takes no part in it.
