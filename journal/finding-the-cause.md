# From a night's failures to the line that caused one

**The problem.** On a real Raft library with two planted bugs, the witness named two leaders but not the node that had voted twice,
and the picture was a thicket of arrows that had nothing to do with it. Nothing said whether a failure was there the night before.

Times are from one node on a 32-core machine with a load of 50 to 70, so they are only rough. Options marked *on paper* were not built.

## Which events to draw

| option | outcome |
| --- | --- |
| every event near the cut, as in 1.0 | 69 to 89 events and 82 to 130 messages in the windows below, even on the right lanes. It is now behind "Show all events" |
| the whole causal past of the deciding states (on paper) | a process's past has all its earlier events, and after a few hops everybody's |
| **the reason's events, and a few rules around them** | 4 to 10 events and 1 to 7 messages |

The rules follow received messages back for three hops, search backwards from two deciding processes for the nearest process that both have
heard from, and add events between two chosen ones whose label is under 1% of that process's. The last is what finds a crash: the
reason names the restart, since that is what changes `voted_for`.

I checked it on full-size payments runs, seeds 5, 11, 12 and 13 of each bug. All 13 failed verdicts open on a replica that voted twice,
both its votes, and its crash if it had one. A window is 11 to 18 KB, and takes 0.2 s once the run is in memory.

| bug | query | failed | the first screen has |
| --- | --- | --- | --- |
| `double_vote` | `election_safety` | 4 | two candidates, each voting for itself and then for the other |
| `double_vote` | `vote_once` | 4 | a candidate's own vote, and the request that it then grants |
| `forget_vote` | `election_safety` | 1 | a third replica: vote, crash, restart, vote ([picture](../docs/causes.png)) |
| `forget_vote` | `vote_once` | 4 | the same on a candidate |

I had expected the double voter to be a third party. In 12 of the 13 it is a candidate, whose first vote is an event labelled "election
timeout". So the events alone did not show two votes, and a lane now also gets the variables that its chosen events change more than once.
That first failed on these very runs: a lane considered only its first 16 variables by name, and `voted_for` was not among them.

Hidden events still change values. A band that followed only the shown events would start a value in the wrong place, so bands are
sampled from the trace at each column, just before it and at the cut; `CausalViewsTest` checks them on random runs. The screenshots
showed two more ways to mislead: a band that ran on to the edge of the picture, when the next event ended it; and an arrow that passed
through an event of another lane. The events that end the deciding states are now drawn, and such an arrow bends.

**What it misses.** With more than four deciding processes only the reason's own events are drawn. Events without labels can't be called rare.

## Comparing nights

Nights are now compared by [issues](issues.md), and these timings are from before that.

A cause is a query and a `reason.key`, so the comparison needs the reports of both nights' failures. Storing a summary when a batch ends
(on paper) would be quicker, but a batch has no end: runs join it, leave it, and are checked again. So a node counts from the catalog, and
reuses the counts of a finished batch for 1,000 times as long as they took, up to 15 minutes, while its number of runs is the same.

With 14 nights of 20,000 small runs (`bench/page-nights`):

| | first | again | bytes |
| --- | --- | --- | --- |
| one night's counts | 0.59 s | 0.01 s | 315 |
| a digest, compared with the night before | 4.0 s | 1.2 s, 0.8 s | 1,633 |
| the home page, to its first row | 0.6 s | 0.5 s | |
| the home page, to its plots | 7.8 s | 1.7 s | |

`NightsBrowserTest` passes against that catalog, light and dark, with no finding by axe-core: the home page fetches 250 KB unpacked, scripts
included, the batch 11 to 13 KB more, and the verdict 13 KB more. Filling the catalog took 14 minutes, so CI runs it with 40 runs a night.

The page asks for one night at a time, newest first, so that last night does not wait for the other 13. It used to fetch the names of
all of a batch's runs to find one to plan on; it now asks for a few.

`--fail-on-new` must not turn a doubt into a pass. A failure whose key is unread on either night is neither new nor old, and exits with 3.
New causes are listed before the cut to eight groups, or a rare new one would hide among "other reasons".

Tags are compared with those of passing runs, which costs a second record for each run. Labels are not: a passing run has no failure for
an event to be near, and the catalog does not know which labels a run has.

## Libraries without a build step

The launcher builds with Maven alone, so a bundler that needs Node was out. The saved page used to be joined with regular expressions.
Now both forms use an import map: to the node's files, or to `data:` URLs under a nonce that is the hash of the saved data.

CodeMirror 6 comes unminified in its WebJars. I load it on the first click in the query box, and compress files in transit. A full-size
verdict is 82 KB on the wire and 126 KB unpacked; with the editor it is 367 KB and 1,222 KB. So once the editor is open, the bar of 1 MB a page
is met on the wire but not unpacked. The editor lives in a shadow root, where it makes its styles by script, so the policy still has no
`unsafe-inline`. WebJars name version ranges, which would make the build depend on the day; each is pinned, and its dependencies excluded.
