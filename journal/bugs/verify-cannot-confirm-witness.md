# `verify` could not confirm a true witness, and exited 0 on a false one

## How it showed

On 60,000 messages and a join on inequalities, both were "not confirmed".

## Cause

The evaluator is quadratic there without the engine's tuple, which no report had.

## Fix

With `--proofs` the tuple is written under `bindings`, and tried first. A witness gets the steps of a proof. One that still can't be evaluated is
"witness not confirmed", and exits 3 with or without `--strict`.

## Test

`VerifyCommandTest.aWitnessThatOnlyItsBindingsMakeCheapIsConfirmedAndAFalseOneDoesNotPass`.

## Cost

A new key in reports with proofs. A true report without proofs may exit 3 where it exited 0, and a hard witness is tried for longer.

## Review

False witnesses of five queries (messages, histories, events, keys, a peak) were refused with their own bindings, and with four kinds of forged ones.
