# A misnamed log was left out if its prefixed lines only `set`, or it was only an `init` after a banner

## Who found it

An independent test of the inputs.

## How it showed

Two holders of a token passed `--strict`, when the log of one was `c.out`.

## Cause

`EmbeddedLines` wanted two kinds of key, before the variables were compared with the run's.

## Fix

One line that sets a variable of the run is enough.

## Test

`StrayLogsTest`: `b.prefixed`, which failed first, and `b.idle`.

## Cost

A printed request that has the form of an event, and sets a variable of the run, rejects it unless a log has that line.
