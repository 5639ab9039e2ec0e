# Parsing in two passes

`git apply two-pass-parser.patch` at `f7323047`. It was only timed: `FastLineParserTest` was not ported, and no test was run. [Its figures](../../fixed-costs.md#parsing-in-two-passes) are in the journal.
