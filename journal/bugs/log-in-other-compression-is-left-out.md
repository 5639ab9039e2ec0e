# A log in zlib, Brotli or legacy LZ4 is left out

## Who found it

An independent test of 3.1.

## How it showed

A failing run passed `--strict`, with no warning, if one of its logs was `b.log.zz` or a legacy `b.log.lz4`.

## Cause

Other files were opened by a list of formats, and what was not on it counted as no log. Brotli has no magic, so no list could be whole.

## Fix

[One rule](../other-files.md) took the place of all guessing at other files. Without a manifest, whatever is not text rejects the run. Nothing is decompressed.

## Test

`OtherFilesTest`: `aFileThatMayHoldALogRejectsTheRunInEveryForm`, with `b.log.zz` and `b.log.lz4`.

## Cost

A run with a core dump or a picture needs a manifest or `--ignore`.
