# An upload that filled the heap could end its node

## How it showed

Once in about 20 tries, the upload of `SmallHeapTest` ended a node with 256 MB. It came with the fix of
[out-of-memory-wedges-node](out-of-memory-wedges-node.md). For a short while the test restarted the node and tried again, which hid the bug. It is as it was now.

## Cause

Odd logs take more than the reader counts, and the reader went on until the JVM's error, which strikes whichever thread allocates next.

## Fix

A reader that is granted most of the memory holds 16 MiB softly (`HeapReserve`). The JVM frees those before it fails anybody. The reader looks before each
buffer and each column, and gives up when they are gone.

## Test

`SmallHeapTest.aReaderGivesUpBeforeTheHeapIsFull` runs the node with `-XX:+ExitOnOutOfMemoryError`.

## Cost

16 MiB during such a validation. Several smaller uploads, each within its grant, are not guarded.

## Review

A real node with 256 MB got the first case, alone and three at once, five other kinds of odd logs, and up to twelve smaller odd uploads at once, also with `--cores 4`. Each got 201 or 422, and the node lived.
With `--memory` and `--max-memory-bytes` at four times the heap, one upload ended it, twice. The fix does not guard against such flags.
