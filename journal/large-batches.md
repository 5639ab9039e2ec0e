# Batches of 100,000 runs

A farm sends that many for one pull request. It wants to stop a broken build early, to keep only the runs that matter, and to see the result at once.

## Stopping early

Only a `DELETE` may make a verdict `cancelled`, so `submit` sends one, and the cluster never stops a batch by itself.

| who counts the failures | why not |
| --- | --- |
| `submit`, from the reports that it prints | they come in order, so one slow run hides all after it, and each shard would count alone |
| the digest | it reads every run of the batch |
| **a count in the batch's totals, which `submit` polls** | |

| why the batch can't pass | why not |
| --- | --- |
| its cancelled verdicts | there may be none, and runs that were never sent leave no trace. With only old failures it would pass |
| `submit` declares the size that it meant | another shard's runs would fill it |
| **a mark on the batch, which makes it short** | |

The mark comes before anything is stopped. A command that only asks a stored batch sets none, since an experiment must not spoil a night.

## Retention by outcome

An index of the runs that have passed would cost every run a further row, and would have to follow every later check. Instead a cursor moves along the index of ages, and judges each run once, when its shorter time is up.
Off, that costs nothing. Whatever is in doubt at that moment gets the full time, a warning too. I first took a check without failure rows for a pass, but after an upgrade failed checks lack them for a while.

## What the time went on

The batch adds up each question's milliseconds as verdicts become final. To keep them for each run, so that a deletion could take them back, would add a number for each question to two rows of every run.

## Reading one

The aim is the gate, the digest and the home page in 5 s, on a node that has just started. The batch was filled through the catalog's `Upload` and `Publish`, with the findings of 600 real runs:
11 questions, three tags, 4,837 runs failing and 74,756 warned. One node had one core of a busy machine, and got these HTTP calls in turn as soon as it was ready. Three starts each, alternately; the answers were the same.

| seconds | gate | then the digest | home page | issues |
| --- | --- | --- | --- | --- |
| before | 6.0, 12.6, 8.5 | 3.7, 5.4, 5.8 | 2.7, 4.2, 5.5 | 3.2, 3.9, 4.6 |
| after | 5.6, 4.8, 4.6 | under 0.1 | 0.1 | 0.1 |

No report was opened before either. Each view counted the batch for itself, since each wants another number of names; they now share one count, which gains the last three columns.
The first comes from three changes that were not measured apart: scans in place of a seek for each result and failure, one copy of each outcome in a keeper's page, and counting the tags of passing runs by subtraction.

So the aim is met only just, and not at every start. In a profile the count took about 3 s, of which 0.9 s parsed JSON and 0.5 s was RocksDB. The rest was the compiler and the node's own warm-up, on the same core.
A digest still reads every member, and does so again whenever its batch has changed. Totals alone can't give it, since it names each group's smallest runs, their common tags and the peaks' percentiles.
