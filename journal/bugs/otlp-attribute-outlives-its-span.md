# A span that lacked an attribute showed an earlier one's

## Who found it

An independent test of the clients and connectors.

## How it showed

A write without `locked` passed, after one with it.

## Cause

A start set only the keys that its span had.

## Fix

A key that others of that name in the process have goes back to its initial value.

## Test

`OtlpImporterTest.aSpanDoesNotShowTheAttributeOfAnEarlierNamesake`.

## Cost

A query that relied on the old value sees the initial one.
