# A machine that was left alone acknowledged changes

## Who found it

A review of the source.

## How it showed

On real nodes of 3.0, two at one address and one at another. With the latter killed, an unpin got 204, and a repeated upload into a batch 200, though only one machine had them (P99).

## Cause

`HolderChoice.suffice` asks for two machines only while the members have two. Only new runs went by the machines that the cluster remembers.

## Fix

Clients' changes pass through `AcknowledgingCatalog`, which applies that rule before the command and after it. The archive still confirms blocks there, or the lone machine could neither elect a leader, answer queries nor drain the others. Checks of one run, queries and their cancellations go on too.

The node that took the call goes by its own list of members. If that lags behind the leader's, a call at that very moment can slip through.

## Test

`SpreadTest.noPinIsAcknowledgedOnOneMachineUntilTheOthersAreDrained`, which fails without the rule.

## Cost

While one machine is left of several, pins, deletions, suites, batches, gates, mutes, tokens and hooks get 503, as uploads did, until another is back or the others are drained.
