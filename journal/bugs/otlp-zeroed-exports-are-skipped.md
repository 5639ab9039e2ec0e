# Zeroed exports in a Collector's file were skipped

## Who found it

An independent test of the clients and connectors.

## How it showed

A run that had lost an instance was sealed, and passed `--strict`.

## Cause

Four zero bytes read as an empty request.

## Fix

They are `lost-events`.

## Test

`OtlpDoubtsTest`.

## Cost

None.
