# What was suspected of the libraries, the diagnoses and the checker

| suspicion | outcome |
| --- | --- |
| `@Cutcheck(suite, expect)` ignores `expect` | real; see [python-ignores-expect-beside-suite](python-ignores-expect-beside-suite.md) |
| overloaded tests delete each other's logs | real; see [junit-checks-one-annotation](junit-checks-one-annotation.md) |
| the recipe for threads merges unnamed ones | real; it now goes by the thread's id |
| "it did not happen" is wrong with `not before(…)` | real; see [margin-ignores-before](margin-ignores-before.md) |
| the join has no limit on memory | not examined |
| `messagesOfTipping` and `isSolitary` charge no meter | not examined |
| a forged gap makes a false `definitely` "confirmed in part" | not examined |
| nodes with and without `--no-certify` share an engine's name | not examined |
