# Trying to get past the gate

**The problem.** [The gate](gate.md) and [the importers' doubts](../docs/importing.md#doubts) were tested by those who wrote them. Somebody who wrote neither tried for exit code 0 where it is not due.
That took about half an hour, and not the hour that was meant: a third of it reading the documents and the code, a fifth on the importers. All clusters had one node. The live page was not opened.

## What was tried

| how | on what | how much |
| --- | --- | --- |
| scripts | lines, bases, `--since`, repeated gates, mutes and merges, shared runs, `--only`, `--param`, `--skew`, drafts, deleted suites and batches, expiry, pins, read tokens, lost output, ten odd file names, two suites, rejected, empty, short and cancelled batches, JUnit files and saved pages | about 130 commands |
| random histories, against a model of sets | three versions of a suite, lines, bases, `--since`, shards, deletions and JUnit files; no mutes and no statistics | 136 gates in 9 histories, after the fixes; no difference |
| inputs written by hand | ShiViz files that are cut, recoded or divided; OTLP with other producers' errors, samplers and names | 37 |

Each finding in the gate was first guessed from the code, but for that of the undecided runs, which the gate's author suspected.

## Fixed

| what passed | cause |
| --- | --- |
| `digest --fail-on-new`, for a batch that was asked a draft and then failed the suite's first version | the batch listed that version by the bare name, which there stands for the draft. The draft was judged twice |
| an issue that was muted at 1 run in 10, and then failed 5 and 10 of 10 | the night of 5 was within chance of the mute, but new to its line, and was taken for the one alarm |
| a bug in 5 runs of 10 that came back, if its first night had 1 failing run and 4 undecided | the absence was held against 1 in 6. A test of 2.1 had been changed to avoid this case, and has it again. Undecided runs now count as failing there. To count them all raised a false alarm for a night that was split between two versions, since its record has only the larger version's count. So as many as failed are left out; a more even split may still alarm once |
| a batch of two runs that declared three, once its expired `r1@B` was sent again and stored as `r1` | only rejections knew that both names mean one run. Members now do too, in both directions |
| the pinned remains of a deleted batch | nothing stored that it had been deleted. Declaring its old size instead would have left a smaller night of that name short for good |
| an issue that was unmuted while merged, and then taken out again | only the other issue was unmuted |
| the page, for a batch whose gate had failed with `--since` | no batch stored the option ([what it stores now](gate.md#what-the-page-knows-of-a-gate)) |
| without `--fail-on-new`, the JUnit file and the saved page of a short batch | only the gate asked how the batch stands |
| a ShiViz file that ends in zero bytes, with `--strict` | only text with a letter or a digit counted as skipped |
| traces that Jaeger's clients or an older p-value say are sampled | only the current threshold was read |
| a span whose attribute `error` is a message, as in Zipkin | only `true` counted in `errors` |

## Left as it is

These follow from the rule, but may surprise, and [the rule](../docs/issues.md) now says so:

- With `CUTCHECK_LINE=main` in its environment, a pull request that gives only `--since` is recorded as a night of main, and excuses its bug there.
- A failed night that is deleted and sent again passes. Finding nights by a batch's name would stop that, but a job that reuses one name every night would then never have an old failure.
- A failure that a line has only ever seen muted is old once it is unmuted.
- Merging a muted issue into one that is not muted suspends its mute.

## The importers' edited tests

Their inputs changed where the old ones are now read, such as keys in snake case and pods with one id, and other tests cover those. Notes became warnings.
Two assertions on a swallowed entry had gone from "the only warning" to "the first". They now name both warnings.
