# The Java library wrote different strings as the same one

## How it showed

Two values that differed only in half a surrogate pair were both written with `?`, so a divergence was `never_held`.

## Cause

`getBytes(UTF_8)` replaces a lone surrogate.

## Fix

`MiniJsonWriter` writes it as an escape, which the reader keeps apart. That covers keys, ids and labels too.

## Test

`ProcessLogTest.halvesOfSurrogatePairsStayDifferent`.

## Cost

None.

## Review

Both importers had the same fault: each byte that is not UTF-8 became U+FFFD, so `Zürich` and `Zärich` in Latin-1 were equal. `LosslessText` keeps them apart
(`OtlpImporterTest.bytesThatAreNotUtf8StayDifferent`, which failed first).
