# Exports were dropped without a trace

## How it showed

An export to a wrong path, one that broke off, and JSON with `resource_spans` were lost with no warning, and the run passed `--strict`. A
refusal that was counted left no mark on the run either.

## Cause

Only some ways out of `OtlpExportHandler` counted a refusal, the decoder took unknown JSON for an empty export, and every run was sealed.

## Fix

Every request that may have had spans and is not stored is counted, also one that Jetty refuses itself, such as `//v1/traces`. Both decoders
refuse an object that has other keys in place of its spans. A run that lacks spans gets no `end` lines, so every version of `check` warns of
it. So does one whose input folder has a folder that is not read.

## Test

`OtlpReceiverTest.anExportThatIsNotStoredLeavesTheRunUnsealed` and `anExportThatBreaksOffLeavesTheRunUnsealed`.
`aBadExportIsRefusedAndReportedAndTheOthersAreKept` now counts its 404 too.

## Cost

A stray POST, or an export that failed and was then sent again, also leaves the run unsealed, since the listener can't know what it held.

## Review

These still gave a sealed run, and are mended, each with a test in `OtlpImporterTest` or `ImportCommandTest`:

- a span whose SDK says that it has dropped events or attributes, which now leaves the run unsealed;
- a folder inside an input folder, which was only a line on standard error;
- JSON with one key twice, and a span with no times, which are now refused.

A parent that is not in the input is still only a note, since an untraced caller looks the same.

Three more silent losses were found, and their tests failed first:

- Whatever followed the first gzip member was dropped unless it began as a whole member, and so was a later zstd frame that was cut off, as a killed writer leaves it. The run was sealed.
  Both are refused now (`OtlpDecoderTest.soIsDamageAfterTheFirstCompressedPart`).
- An `intValue` that was no integer of 64 bits became 0. It is refused (`OtlpImporterTest.anIntegerThatCannotBeReadIsNotTakenForZero`).
- A span event outside its span was moved into it. Over 5 ms, that earns a warning (`aSpanEventIsNotMovedIntoItsSpanInSilence`).
