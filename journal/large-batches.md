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
