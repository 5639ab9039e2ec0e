# A team's token was shown the names of other teams' batches and suites

## Who found it

An independent test of tokens and limits, on real nodes.

## How it showed

`GET /v1/runs/pay-run`, the detailed listing and `GET /v1/batches/pay-batch` named an `ads-` batch and suite. A hook with a prefix got that suite's name too.

## Cause

Each route had to remember `ForeignNames`, and that knew nothing of suites.

## Fix

`HttpCall.reply` hides names in every answer, unless the route says that it answers only about runs that the call named. Foreign batches and suites are left out of a run's lists, and are `(hidden)` in a batch's. Hooks of both formats get the same, also in their text and link.

## Test

`NamedTokensTest` makes every call of `/openapi.json` on a run and a batch that others have added to. `WebhooksTest.norAnotherSuitesName`.

## Cost

A hook with `--prefix` calls a shared suite `(hidden)`, unless its prefixes cover that too.
