# Trying to get past the gate

**The problem.** [The gate](gate.md) and [the importers' doubts](../docs/importing.md#doubts) were tested by those who wrote them. Somebody who wrote neither tried for exit code 0 where it is not due.
That took about half an hour, and not the hour that was meant: a third of it reading the documents and the code, a fifth on the importers. All clusters had one node. The live page was not opened. [A second attempt](#the-second-attempt) made up for that.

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

## The second attempt

Somebody else who wrote none of it, for 72 minutes by the clock. Those include reading, fixing, and about 20 minutes of interruptions and waiting for a busy machine.

| how | on what | how much |
| --- | --- | --- |
| scripts, three nodes | folders and tars of runs, `--max-failures`, `--retention-passed`, JUnit files and saved pages, a forced rebuild from restored copies, two shards of 400 runs while nodes were killed | about 75 commands |
| scripts, one node | tokens with prefixes, and a mute that 2.1 had stored before an escalation | 19 commands; no false pass |
| random histories over HTTP against a model of sets, three nodes | many runs in one call, recurring names with `qualify`, three versions, lines, bases, `since`, pins, deletions, cancellations, stops, and passing runs that expire in 10 s. After each gate the digest and the results were read from random nodes. No mutes and no statistics | 71 histories before the fixes: 12 differed, all through pins. 127 after them, with 15 kills and 6 pauses: no false pass and no stale digest. The model then knew that remains keep their line, and took no batch with pinned leftovers for `since` |
| Chromium, one node | the home page and a batch's while they stay open, trends, two suites, stored gates, a stop, a deletion, the dearest questions. Cancelling, merging, an invalid query and saved pages only through `GateBrowserTest`; the list of undecided questions not at all | 20 looks |
| inputs | 76 by hand, and 54 generated variants of three files | |

Each finding in the gate and the page was again first guessed from the code.

| what passed | cause |
| --- | --- |
| a folder or tar of runs, whose failing run was a zip, a `.tzst`, or a tar without a suffix | two lists of suffixes said what may be a run, and the rest was ignored. There is now one, and a tar is known by its content |
| one run with a tar for each host, or whose hosts share one log's name, or with a manifest on top: it was checked host by host | one repeated process was taken for proof of several runs, and tars needed none |
| a batch that lacked a run, or had a bug that was back, or was never asked the edited suite, if a pin had kept a run of a deleted batch of its name | the new batch was the old one's row, with its count, its place among the nights and its version |
| the digest and the page of a wholly expired batch, whose gate had exited with 3 for a new suite | a batch's versions were inferred from its results, and there were none |
| a failing night's trend, after an experiment with another wording | each version was a point, and the last gave the colour |
| the home page, for a failing suite called `asked-by-ops` | it was taken for one of the page's own |
| the home page, for 24 s after an unmute | it kept a batch's answer for 30 s. It no longer keeps an excuse. This alone has no test, which would have to be timed |
| OTLP with a file that is blank or a store's empty answer, with `SampleRate`, or with a trace that Jaeger has cut off | only a file of no bytes was empty, and the two marks were not read. My first fix looked for blank text, and missed `{"trace":{}}` |

For the pins I first made the remains leave when their name is used again. That is simpler, but a pinned run would lose a batch that it was acknowledged in, which the audit checks. So they stayed, with a mark.

The new tests fail with their fixes taken out, except that the expired batch's, `asked-by-ops`'s and the two last empty files' were not run so; those bugs were seen on the command line.
So do the tests of stored gates, old mutes and short batches' files, but for `aMuteCountsAtOnce`, which guards against storing an answer.

**Fixed later,** each with a test that failed before:

- A pinned leftover's verdicts counted in the new batch. So it could meet a `sometimes`, and excuse a failure through `--since`. [The mark was the wrong design](gate.md#what-pins-keep-of-a-deleted-batch).
- `digest --fail-on-new` judged the suites that "Ask the batch" had made, and the home page left them out. The page now counts every suite. To leave them out of the gate instead would have let a suite's name excuse it.
- A ShiViz event kept trailing spaces and colour codes, so `"enter "` was not `"enter"`.

## The third attempt

A third newcomer, against the newest fixes only. It took 15 minutes by the clock, reading and fixing included, on three secure nodes. Every finding was first guessed from the code.

| on what | how much |
| --- | --- |
| the kept runs of a deleted batch | 9 commands |
| gates of a token that may only read | 200 on two batches. None pushed out a real gate |
| folders of runs | 13 healthy layouts, and 10 with a failing run |
| ShiViz events with invisible text | 7 files |
| a batch's deletion beside an upload, alone or in a tar of runs, with and without pins | 60 races. Each time exactly one got 503, and the gate agreed with the other |

| what passed | cause |
| --- | --- |
| a night of compressed tars or zips, of which one was unpacked in place, if it declared no size | only sound, plain tars were compared with the folder's logs ([now](folders-of-runs.md#copies)) |
| `submit --batch B --wait`, without runs or the gate, for a deleted batch whose pinned run fails | a short batch was forgiven even if nothing had been checked |
| on the page, the issue that had failed a build, once a reader's gate with `--since` had failed for another | of two equally grave answers the first was shown, and readers' rows sort first |
| the digest's text, with `CUTCHECK_LINE` set, for a batch whose gate had failed with no line | a remembered gate that had no line took the reader's |
| a ShiViz event with a link, a title, tmux's reset or a no-break space, or with colours under a pattern that names one | only two kinds of code were known, and such a pattern switched off their removal from the groups too |

The new tests fail on the code before the fixes. The deleted batch's was not run so; that bug was seen on the command line.

**Left as it is:**

- A run two folders down in a hidden folder is ignored, and so is an archive inside one run of a folder of runs. [Both were mended later](folders-of-runs.md).
- A colour that syslog has spelt out, as `#033[32m`, is visible text and stays.
- If two gates that may write fail for different issues, the page shows only one gate's. That was mended in the fourth attempt.

**The reproductions** of the groups `gate`, `imports`, `outside`, `passes` and `checker` were run at `af0bd581`, which has all these fixes but that of the digest's text. Of 93, 87 kept their promise and none showed its bug.
One has no script. Five could not set their case up, and are [retired](retired-reproductions.md): `new-bug-blamed-on-common-issue` and the four `upgrade-…`.

## The fourth attempt

A fourth newcomer, on three secure nodes that shared two cores. It read the gate, the packs and the hooks, and then tried these:

| on what | how much | found |
| --- | --- | --- |
| odd tars of runs: cut off, joined, with links, repeated or absolute paths | 16 | nothing |
| shards, `--max-failures`, `--only`, `sometimes` and folders, on the command line | 27 commands | the first two rows below |
| random histories of lines, bases, `--since`, mutes, deletions and rewording, against a model that says which gates must fail | 498 gates in 30 histories | nothing |
| `submit` of 400 or 3,000 runs with a team's token and a flaky hook, while one node is killed or paused; ten with `--max-failures` | 18 faults | nothing: each verdict, count and event was right, and so were the logs and reports of 407 failing runs after deletions and expiry around them |
| a token that is revoked while a node is paused | 2 | nothing |
| batches whose passing runs have expired | 18 commands | the third row |

| what went wrong | cause |
| --- | --- |
| `submit --batch B --wait` passed a stopped batch, while saying that it never passes | a short batch is forgiven there because shards may still come, which is not so of a stopped one |
| the digest passed a batch whose `submit` had rejected `raft/seed-1` and stored `paxos/seed-1` | the second was taken for a repair of the first. Within one command it no longer is. Between commands nothing tells the two apart, except `--runs` |
| `submit --batch B --wait` failed a `sometimes` that only expired runs had reached | the command judged the runs that it could list. Now the cluster's digest decides |
| `submit` of legal runs got 413 and spoilt its batch, on a node with a low `--max-log-bytes` | the limit on one run was applied to the call. An old test showed it, but only on two cores, where calls are larger |
| webhooks and a batch's lists named foreign runs | each answer hid names by itself. Now one filter does, on the way out |

**Left as it is:** with no RUN, `--max-failures` and a gate that excuses every failure exit with 3, though the digest passes if nothing was left to cancel. Otherwise the exit code would depend on timing. The fifth attempt mended that.

## The fifth attempt

A fifth newcomer followed the manual, and then tried plain mistakes. The clusters had one node, but for three secure ones that ran the commands of [teams.md](../docs/teams.md).

| on what | how much |
| --- | --- |
| shards, retries, empty options, `--only`, `sometimes`, `--strict` | about 45 commands |
| expiry beside rejections, drafts and late shards; a killed and a cancelled `submit` | about 40 commands |
| odd folders, each through `check` and five ways of `submit`, which always agreed | 54 |
| suites as editors save them, and with lines in the wrong place | 17 |
| the same HTTP calls to 2.1 and to this version, compared by status and keys; 2.1's client against this cluster | about 70 calls, 16 commands |

| what went wrong | cause |
| --- | --- |
| after `gzip run/*`, a run that lacked a whole log passed, even with `--strict` | `manifest.json.gz` was no manifest, and earned no warning |
| a suite passed without its included questions | TOML takes an `include` below `[params]` for a parameter. Only one that names a `.toml` is refused, so a real parameter of that name stays legal |
| `check --html night/*.tar` overwrote the first run, and passed without it | the option took the next word. Folders were safe only because they can't be written |
| two runs counted as three, when `seed-0@B` was sent again by a plain `PUT` after its bare name had become free | only expired members knew their other name. The contract gives that `PUT` its name, so the batch gets a rejection. To count both as one would have needed a further count in each batch's row |
| the saved page and the digest said "the gate exits with 0" of a gate that `--strict` had failed; `digest` had no `--strict` | only the command knew the option. The node's sentence now gives both codes. To remember it with the gate would have failed `recheck` and `submit` for readers who did not ask for it |
| without `--wait`, the JUnit file and the saved page were empty, with no failure and no hint | stored runs were not passed on to them |
| a killed command left a JUnit file of no bytes | opening it erased the one that said "not checked" |
| with no RUN, `--max-failures` gave 3 where the digest passed | the command added that code by itself. The gate already knows of a stop and of each cancelled verdict |
| `suites/isolation.toml` passed a read of an aborted write at all four levels | it asked only for cycles. Two questions were added. As an `or` in each level, a witness among 300,000 events was too costly to confirm, and one unlogged commit would have failed them all |
| `suites/deadlock.toml` passed a deadlock whose map was called `waiting` | it declares `waits` unset. A `sometimes` now fails such a batch. A single run still passes, since without `unset` a healthy run with no wait would be invalid |
| `mvn verify` failed with `JAVA_HOME` at 25 and an older `java` on the path | Maven then selects no toolchain, and the formatter took the path's |
| with no RUN, `submit` gave 4 where the digest gave 2, for the rejection `twice`. By the code, `lost` and `replaced` did so before | it knew only one of the batch's own codes. Now all that are not the logs' are taken alike |
| `list batches --since DATE` got 403 with a team's token | the date was taken for a batch's name |

**Left as it is:**

- Between commands, any upload of a rejected run's name mends it. That is what 2.1's manual promises, and the repair of a cut-off run has other bytes by its nature, so nothing tells it from a namesake. Tags can't either, since a second attempt may have others. With `--runs` such a batch is short.
- 2.1's `digest --fail-on-new` passes a short batch. The changelog says so.
- A `sometimes` that no run of a short batch has reached gives 1 and not 3.
