# Ends in whole milliseconds were taken as exact

## Who found it

An independent test of the clients and connectors.

## How it showed

With exact starts, the JavaScript SDK's overlap was imported as two steps in turn, with no doubt.

## Cause

The clock's resolution came from most starts alone.

## Fix

`ClockResolution` also takes a unit in which more starts, ends or events are whole than chance explains. The true order is not in the data, so the run gets the doubt `guessed-order`, as with any coarse clock: `--strict` exits 2, and a plain `check` warns.

## Test

`OtlpDoubtsTest`.

## Cost

About one exact process in 100,000 gets a false doubt.

## Review

The first fix gave the whole process the coarsest tick. An independent test showed that one coarse span then put exactly timed, overlapping ones in turn. Now that tick only raises doubts, and only for points that may be rounded (`OtlpImporterTest.oneCoarseSpanLeavesTheExactOnesAlone`).
