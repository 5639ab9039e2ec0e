# Deleting a `RUN+twice` twin cleared its warning

## Who found it

A reading of the code of 3.1.

## How it showed

A batch had one run under two names, and only the second upload had a warning. Deleting that twin, as its rejection advises, let `--strict` pass.

## Cause

A twin was assumed to have nothing that the run lacks under its other name.

## Fix

It leaves its warnings with that other member. A shared twin that has a finding which the other lacks leaves a rejection, as any shared run does.

## Test

`SharedRunsTest.aTwinLeavesItsWarningUnderTheRunsOtherName`.

## Cost

None.
