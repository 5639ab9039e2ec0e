# What was suspected of the libraries, the diagnoses and the checker

| suspicion | outcome |
| --- | --- |
| `@Cutcheck(suite, expect)` ignores `expect` | real; see [python-ignores-expect-beside-suite](python-ignores-expect-beside-suite.md) |
| overloaded tests delete each other's logs | real; see [junit-checks-one-annotation](junit-checks-one-annotation.md) |
| the recipe for threads merges unnamed ones | real; it now goes by the thread's id |
| "it did not happen" is wrong with `not before(…)` | real; see [margin-ignores-before](margin-ignores-before.md) |
| `DiskSpill`'s checksum does not cover a block's place | real; see [suspected-search](suspected-search.md) |
| the join and writing out have no limit on memory | real; see [many-aggregates-fill-heap](many-aggregates-fill-heap.md). What `KeyLoop` keeps is charged by its `Accumulator` |
| `messagesOfTipping` charges no meter | real; see [long-expression-outlasts-budget](long-expression-outlasts-budget.md) |
| `isSolitary` charges no meter | true, but the facts that it is asked about are bounded. On 2,000 processes with two million duplicates the whole reason took 3.4 s |
| a forged gap makes a false verdict "confirmed in part" | real; see [verify-passes-false-verdict-on-trust](verify-passes-false-verdict-on-trust.md) |
| without `--suite`, `verify` passes an edit to a parameter's name | harmless: the claim is the `expanded` query, and the line says to give `--suite`, which refuses it |
| nodes with and without `--no-certify` share an engine's name | harmless: nodes compare outcomes, which are the same (`EngineNameTest.certifyingChangesNothingThatNodesCompare`), and each verdict shows whether it was certified |
| a report that two engines worked on keeps the first name | real; see [upgrade-lost-report-never-returns](upgrade-lost-report-never-returns.md) |

## After the last change to the engine and the checker

| command | result |
| --- | --- |
| a healthy payments run and one with every bug, at full size, before and after | the same 49 verdicts each, byte for byte, all confirmed in full |
| tollgate at its small size, before and after | 180 of 180 decided and confirmed in full, none wrong |
| `oracle.py fuzz --seed 540001 --rounds 100` | 200,000 passed, none failed |
| `CheckerBugsTest` on the rounds that CI uses | none of 4,757 planted bugs escaped |

The limit on a join's columns was raised after those, and `verify` changed once more. On that code, `oracle.py fuzz --extended --seed 550001 --rounds 100` gave 200,000 passed and none failed.
The plain fuzz has not been repeated on it, and `scripts/plant-checker-bugs` on a new seed did not finish.
