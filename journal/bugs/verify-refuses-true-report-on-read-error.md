# A read error made `verify` refuse a true report

**Who found it.** An independent test of the checker.

**How it showed.** `EIO` in the second reading of a log gave exit 1, the code for a forged report. In an included suite it gave exit 2.

**Cause.** `LogFiles` caught every `IOException` as damage, and `SuiteReader` as a fault of the suite.

**Fix.** The file's own errors pass the decoders unchecked, as they do in the first reader.

**Test.** `disk-faults/test_reads.py` fails each read of `check` and `verify` in turn, on a folder, column logs and a tar.

**Cost.** None.
