# The commit suite passed half a commit if the request had another name

## Who found it

An independent test of clients and connectors.

## How it showed

A request to prepare was lost, and the coordinator committed anyway. With `kind = "PREPARE"`, with `type = "prepare"` or with a misspelt
`tpc_prepare`, every question passed under `--strict`.

## Cause

`tpc_kind` and `tpc_prepare` are `unset`, so the filter for requests selected nothing in silence. `tpc_words_are_known` reads only phases and decisions.

## Fix

`tpc_requests_are_known` fails if messages to participants have fields and a participant prepares on a request that the parameters don't describe.

## Test

`SimulatedSuitesTest.commitment`, with `ASKS_IN_OTHER_WORDS` and `ASKS_IN_ANOTHER_FIELD`, and the fixture `prepare-by-another-word`.

## Cost

A run whose requests have other fields no longer passes until `tpc_kind`, `tpc_prepare` and `tpc_txn` name them.

At first the question also failed a healthy run that logs its decisions' messages, but no requests. Those no longer count, if they are spelt like the decisions or the outcomes. `SharedSuitesTest.aDecisionIsNoUnknownRequestToPrepare` has that case.
