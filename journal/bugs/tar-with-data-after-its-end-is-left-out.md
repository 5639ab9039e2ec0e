# A tar in a run was left out if it went on after a zeroed header

## Who found it

An independent test of the clients and connectors.

## How it showed

Two leases passed `--strict` when a host's tar had a zeroed block, or had been appended to.

## Cause

The library stops at the first zeroed header, and only the last 1,024 bytes of the rest were looked at.

## Fix

All the rest must be zeros. The tar is read in single records, so that the library skips none of it.

## Test

`StrayLogsTest`: `joined.tar`, `hole.tar` and `gap.tar` failed first.

## Cost

Joined tars reject their run even if they hold no log.
