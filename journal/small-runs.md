# The fixed cost of a question

**The problem.** A warm payments run of 20,000 events and 49 questions should be twice as fast as in 2.1, and was 1.07 times. A farm's run, of 1,000 events and 11 questions, cost the engine
more than its whole goal of 8 ms. The plan was to do a suite's fixed work once for all its runs.

Figures are milliseconds of one thread's CPU for reading, deciding, confirming and the report. The versions ran in one JVM, in class loaders of their own, and took turns run by run.
The machine had a load of 35 to 70, so trust the ratios: unchanged code varied by half from minute to minute. Each ratio is the range of three blocks.

## What was kept

| change | the farm's run | payments |
| --- | --- | --- |
| the normal form is kept with the query (`PreparedForms`). Free names and shapes are found without a set for each node. The checker no longer translates a predicate for a default that it doesn't use | 1.15 to 1.16 | not timed alone |
| 174 streams over short lists became loops (`Lists`), by a program that rewrote the sources | 1.07 to 1.08 | not timed alone |
| processes' names are coded when needed, or once a run. A table's buckets are estimated from 8 √n rows, where small tables were hashed whole. Small runs use no table of blocks | 1.05 to 1.06 | 1.04 to 1.07 |
| more of the second row, by hand | 1.04 to 1.06 | 1.01 to 1.02 |

**The bar is missed.** With the changes to the passes up to `4f1bdeb0`, six payments runs of new seeds were 1.26 to 1.28 times as fast as in 2.1, and the farm's runs 1.42 to 1.43 times.

`check` also ran a full collection after every 20 small runs. That was 9.6 s of the 76 that 3,000 of the farm's runs took on one core, and it now follows only large runs.
On a one-core node that had checked 10,000 of them, the next 6,000 cost 10.4 ms each: 4.5 for the questions, 0.9 for reading and 0.1 for the report. Normal forms were 0.003, so nodes do reuse them.

## Why not more

I had expected planning to be most of the time, and to be cacheable. Neither was so.

- Of 2.1's 122 ms in one block, reading took 22, and it is near [its floor](fixed-costs.md). A hundredth of a full-size run's questions is about 45 more. So with no fixed cost at all the gain would be about 1.8.
  Only [cheaper passes](engine-passes.md) can give the rest.
- A join's order depends on the sizes of its tables, and choosing it is mostly filling them. To reuse another run's order would make steps depend on history.
- What depends only on the query and the run's schema is the translation on each side: 4% and 7% of the questions' time on the farm, and 2% and 6% on payments. The checker's includes building its columns.
  Both trees hold the run's columns and string codes, so keeping them needs a second, unbound form of each. I did not build that. The checker has no prepared form, since all of its forms read the run.

What is left has no place over 2%. A question runs a great deal of code a few times each, and a tenth of the farm's samples were in the stubs of interface calls.

| also tried | result |
| --- | --- |
| a young generation of 1 MB, so that garbage stays in the cache | no faster, so I did not pool the batches' arrays |
| the JVM's own limits on inlining | within the noise, and twice the compiling |
| a node's compiler thresholds for `check` on one core | 11% less for 204 payments runs and 13% for 3,000 of the farm's, but twice the time for 500. One trial each; not kept |

A warm-up takes hundreds of payments runs, or thousands of the farm's. After that 96 to 98% of the questions' samples are in optimised code.

## Fitting

Fitting must know whether a filter on several names ever selects anything. It had the engine join the whole run for that, and fitted the query again if it might warn.
Now it asks the engine on the spot (`Decider`), and the engine first joins the first 32nd of the run. A selection there is a selection, and otherwise all goes on as before.

Fitting the two questions on isolation of a full-size run took 2,015 ms before, and 922 after, one trial each. Eleven full-size runs of ten systems got the same warnings.
Giving up sooner on fitting's own search took that to 450, but sent easy filters to the engine, and took the queue's suite from 181 ms to 609. It is not kept.

That search can't be deleted in favour of the engine. It ignores causality, so that `p.leader and q.leader` as a filter earns no warning on a healthy run. `query.fit` is only about 20 lines shorter.
On a node it is 1% of a payments run, and more than half of that finds the least skew.
