# A harmless, padded `.tgz` rejected its run

## Who found it

An independent test of the clients and connectors.

## How it showed

A sound run was `malformed`.

## Cause

`FileContent` took zeros after the last gzip member for damage.

## Fix

It uses `Gzip.openPadded`.

## Test

`StrayLogsTest`: `padded.tgz` failed first.

## Cost

None.
