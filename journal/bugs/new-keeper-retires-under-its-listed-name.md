# A new keeper retired once `--keepers` spelt its name otherwise

## Who found it

An independent test of the operator's procedures.

## How it showed

A node replaced a keeper, and was then listed in `--keepers` under another name of its machine. It said that it was not among the servers, and the loss of one more stopped the cluster.

## Cause

It had joined under the name that it calls itself, and looked for the listed one, as text.

## Fix

A server that the ensemble does not have takes the ensemble's name for the address on which it listens, if there is one.

## Test

`MembershipTest.aNewServerStaysOneThoughTheFlagsThenSpellItsNameOtherwise`.

## Cost

None.
