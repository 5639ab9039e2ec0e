# A machine that was left alone acknowledged changes

## Who found it

A review of the source.

## How it showed

On real nodes of 3.0, two at one address and one at another. With the latter killed, an unpin got 204, and a repeated upload into a batch 200, though only one machine had them (P99).

## Cause

`HolderChoice.suffice` asks for two machines only while the members have two. Only new runs went by the machines that the cluster remembers.

## Fix

Clients' changes pass through `AcknowledgingCatalog`, which applies that rule before the command and after it. The archive still confirms blocks there, or the lone machine could neither elect a leader, answer reads nor drain the others. At first verdicts, checks of one run, queries and their cancellations went on too. They now follow the same rule.

A drain can't: it is the operator's word that no second machine is left. So it is still seen while one machine has it, as are expiry, repair and the steps of an earlier order.

The node that took the call goes by its own list of members. If that lags behind the leader's, a call at that very moment can slip through.

## Test

`SpreadTest.noPinIsAcknowledgedOnOneMachineUntilTheOthersAreDrained`, which fails without the rule, as does `noVerdictIsRecordedOnOneMachineUntilTheOthersAreDrained`.

## Cost

While one machine is left of several, no verdict is stored, and checks, queries, pins, deletions, suites, batches, gates, mutes, tokens and hooks get 503, as uploads did, until another is back or the others are drained.
