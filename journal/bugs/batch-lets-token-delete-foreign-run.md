# A team's token deleted and read another team's run by way of its own batch

## Who found it

An independent test of tokens and limits, on real nodes.

## How it showed

A token without prefixes had put an `ads-` run into a `pay-` batch. The `pay-` token asked the batch a peak and got that run's value. It then deleted the batch, and the run with it.

## Cause

Prefixes were held only against the names in the URL. An order acted on every member.

## Fix

Every `Call` carries its token's prefixes, and `OrderStep` asks it about each member. A foreign run is neither checked nor cancelled, and only leaves a batch that is deleted. For a call that a 3.0 node has taken, the prefixes come from the token's row.

## Test

`SharedRunsTest` and `CommandHistoriesTest`, whose orders now come with prefixes too, fail without the fix. `NamedTokensTest` makes every call of `/openapi.json` on such a batch.

## Cost

A foreign run stays unchecked for a suite that the team asks later, so that batch does not pass until a token that covers the run asks. While a 3.0 node still leads, orders are as they were.
