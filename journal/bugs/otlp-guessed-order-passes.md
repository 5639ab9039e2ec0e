# A coarse or stepped clock hid an overlap from a plain `check`

## Who found it

A review of the earlier fixes.

## How it showed

Two spans that overlapped were `never_held`, with exit 0 and a warning.

## Cause

A process's log is a sequence, so the importer must choose an order where the clock gives none. The verdict covered only that order.

## Fix

The import stores which variables depend on such a choice (`UnprovenOrder`). `GuessedPasses` makes a pass that may rest on them `incomplete`. A violation is reported as before, and `--accept` stores nothing.

Refusing the import would refuse nearly every recording of the JavaScript SDK. Choosing the order with the most overlap would raise false alarms, and hide other conditions.

## Test

`CoarseClockTest`, whose three tests failed first. One rounds the clocks of random runs, and requires that whatever is then `never_held` is so by the exact clocks too. It passed 5,000 seeds.

## Cost

On a millisecond clock, most questions about several instances need `--accept guessed-order` to pass. Runs that were imported earlier lack the lists, and pass as before. A step of a clock that contradicts nothing in the spans can't be seen by any importer.
