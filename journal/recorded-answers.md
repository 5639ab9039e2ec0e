# Recording the gate's answer

## The problem

3.1 stored the options of each gate, and every reader judged the batch afresh by all of them and showed the gravest. So an answer depended on when it was read.
A pull request that had passed turned red when main fixed a bug. A recheck, a reader's gate or one mistaken `--since` turned a night red for good. Three bugs in one place: the fact that was inferred, what CI was told, had to be stored.

## What is stored

One row for each batch and exact version: the judgement, the issues, the excuses and the night, as deflated JSON. The counts and groups are not stored, since they follow from the batch.

| for | option | why, or why not |
| --- | --- | --- |
| "the batch has changed" | the block that last changed its row | expiry, a tag or another suite's verdict moves that, so every night would need a new gate once it expires |
| | a counter that the relevant writes raise | eight writers must each decide what is relevant, and one that forgets is a false pass |
| | **a hash of what the tally reads** | it is computed where the batch is counted anyway, and cached with that count. Whatever can change a count changes it |
| the row's key | the bare suite name | a gate with `--only` would replace the failed answer of the whole suite |
| | **the exact version** | |
| a changed batch | show what a gate would say now | that may be a pass that no gate gave |
| | **"must be gated again", exit 3** | its failures are still listed |
| suites that `digest --fail-on-new` gates | only those that were gated before | a second suite that came with the uploads would be passed over, which is a false pass |
| | all | that is `recheck-turns-green-night-red` |
| | **all but those first asked of stored runs after a gate** | the catalog notes that when the check is ordered |
| batches that 3.x gated | judge them once, during the upgrade | that invents an answer, by another rule and against later nights |
| | **a preview for nights; a new gate for other batches with failures** | a night is compared with those before its own, whenever that is done |

Two shards may gate at once, and the one that was sent first may have counted more runs. So the answer from the later count stands. Of two answers for one content, that of the later call does.

A gate with `--since` on a batch with a line records no standing. It still sends webhooks while the batch has none, since some teams gate in no other way.

## Unknown strings under `--strict`

A verdict's row gained hashes of its warnings, if all are of unknown strings. Rows of 3.x have none, so each of their warnings counts.
The first guess was that the warning itself is enough. But `for e in events if label(e) == "panic"` also earns "the filter never selects anything", so the commonest form would still have failed.
That warning now goes with the unknown string, in a verdict that has one. A filter that is empty for another reason still counts: in the runs that have the string, or because every run has that warning.

## Output

With 30 runs, of which 20 have a known failure, a passing gate prints 2 lines and its conclusion. Examples are rendered as reports arrive and printed once the gate has answered, so no report is kept.

## Not measured

The cost of the hash in a count of a large batch, and the size of the rows over months.
