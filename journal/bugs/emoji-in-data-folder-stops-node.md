# A node with an emoji in `--data` never served

## Who found it

An independent test saw it once.

## How it showed

Every upload got 503, "the cluster is being founded", and the log said "While mkdir if missing".

## Cause

RocksDB could not make its folder. Inferred: it gets paths in the JVM's modified UTF-8, which spells characters beyond U+FFFF otherwise.

## Fix

The node refuses such a path at its start, and says to give another or a link.

## Test

`NodeCommandTest`.

## Cost

A node that keeps no catalog is refused there too.
