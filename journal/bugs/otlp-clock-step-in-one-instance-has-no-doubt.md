# A clock that was set back gave no doubt

## Who found it

An independent test of the clients and connectors.

## How it showed

A child ended two seconds before its parent began, and their overlap passed `--strict`.

## Cause

Contradictions counted only between instances.

## Fix

Any point that is dated over 5 ms before its cause in the same process is `odd-times`. The true order is not in the data.

## Test

`OtlpDoubtsTest`.

## Cost

None.
