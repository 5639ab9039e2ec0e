# The register suite was incomplete on a long, healthy run

## Who found it

An independent test of the suites' fixes.

## How it showed

With 20,000 operations, `register_clients_are_ordered` was `incomplete` whatever the budget.

## Cause

[Its stricter form](isolation-suite-passes-unordered-clients.md) became one join, which paired all requests of a key before it asked whether their clients are ordered.

## Fix

The question counts the pairs of processes, so that only unordered ones are looked into. It takes 2 million steps on 300,000 events.

## Test

`SharedSuitesTest.aLongRunOfOrderedClientsPassesTheRegisterSuite`.

## Cost

None.
