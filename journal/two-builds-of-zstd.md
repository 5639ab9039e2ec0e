# Two builds of zstd in one process

`RebuildCommandTest` failed once in CI: 30 s after a rebuild, the leader was still "starting".

## The cause

The leader's thread had crashed in `free`, called by `ZSTD_freeDCtx`. The JVM's error report then hung for 30 s, while the
node's other threads went on answering.

zstd-jni binds its functions on first use, one by one, through `SymbolLookup.loaderLookup`. That searches every library of
the class loader, in an order that depends on their paths. RocksDB's library exports all the same names, from a build whose
decompression context is 16 bytes longer. A node that is sent a backup as it starts binds zstd (320 ms, on a busy machine)
while it loads RocksDB. If that load ends between `createDCtx` and `decompressDCtx`, RocksDB's code writes 8 zero bytes
beyond a context that zstd-jni has allocated, into the next chunk of the heap.

A C program that mixes the two libraries shows it:

| create | decompress | free | |
| --- | --- | --- | --- |
| zstd-jni | zstd-jni | zstd-jni | sound |
| RocksDB | RocksDB | either | sound |
| zstd-jni | RocksDB | zstd-jni | corrupts the heap, and glibc aborts |

## How it was found, and the wrong guesses

The guesses were a stalled disk, a lost ZooKeeper session, a stale poll and a cycle of class initializers. A loop that
started a node and restored a backup at once crashed in one of about 80 rounds, at the same address as the `hs_err` file
that CI had left in `system-tests/`. Look for such a file first. A small Java program that raced the two loads did not
crash in 280 runs: the gap is narrow, and the next chunk must be free.

## The choice

`RocksStore` uses zstd once before it loads RocksDB, so every function is bound while only zstd-jni offers it.
`NativeLibrariesTest` holds that order. Not tried: zstd-jni's older JNI classes, or a class loader for RocksDB alone.

Still open: a node that has crashed in native code goes on answering until the JVM has finished its report.
