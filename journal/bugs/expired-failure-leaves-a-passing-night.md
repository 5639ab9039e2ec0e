# A night that had failed passed once its failing run had expired

Status: fixed. WRONG: a false pass of `digest --fail-on-new`.

## How it showed

A tester of the core found it on real nodes. A night had a run with an outage, and a passing run that was pinned or that later nights uploaded again.
After `--retention` its digest said "No trouble", and its gate exited with 0.

## Cause

Each run leaves its batches by its own age, and a batch kept no trace of that.

## Fix

Before a run expires, each of its batches notes which statuses it had, by suite and question (`ExpiredRuns`). That is one entry for the batch, which is written only when a status is new, and goes with the batch.
If one of those statuses is not what the suite expects, the digest has one more unchecked run, `expired+runs`, and the gate exits with 3. A night whose expired runs had passed still passes.
The entry lies among the rejections, so copies and rebuilds keep it. Lists, summaries, results and the history of issues are as they were: they count the runs that the batch has.

A batch that gets an upload after one of its runs has expired is no single night: its name is in use for longer than the retention. From then on it is judged by the runs that it has, as before.
Nothing can tell that from a late upload to an old night, which so clears the doubt too. [Since then](expired-failures-doubt-is-lost.md) only a run that is new to the batch counts.

Narrower gaps: nothing is known of runs that an older version has let expire. An expired run that was never asked the suite, or only had warnings, leaves no doubt, or no new suite could be asked of a pinned run's batch.
A backup alone does not bring the entry back, since it would bring back a batch that has gone too.

## Test

`ExpiredFailuresTest`. Its cases of a doubt fail without the fix. The tester's case no longer shows the bug.

## Cost

One more read of the catalog for each upload to a batch, and a few for each expiry. At most 32 KB for a batch; beyond that all its digests are in doubt.
An expired failure gives 3 even if its issue was known or muted. A batch that is filled for ever can give 3 once: from its first expiry until its next upload.
Nodes of 1.0 and 2.0 would show the entry as a rejection, but nothing expires while one is a member.

## Review

Read, and run on real nodes by somebody who did not write it. The first case no longer shows the bug, and six earlier cases with a short retention pass. Its tests were not run without the fix.
On disks and with a bucket, runs still expire, a clean night still passes, a batch goes with its last run, and the doubt outlasts a rebuild once it has been copied. Three nodes were upgraded from 2.0 and from 2728ba34 while runs expired.

These were found. [The first three](expired-failures-doubt-is-lost.md) and [the last](expired-batch-comes-back-empty.md) have their own files:

- The entry is copied only once a minute. If the catalog is lost before that, the night passes after the rebuild (three runs of three).
- The digest says "upload them again", but one upload of the passing run alone gives 0. That batch then notes no later failure either.
- Runs do expire while a 2.0 node is a member: it lets them expire itself, and notes nothing. A node of 2728ba34 passes the night, and counts the entry as a rejection in its list of batches.
- **Probably new with this fix:** if the catalog is lost just after a batch has gone, a rebuild can bring the batch back empty, and a new night of its name takes its old place. That depends on timing: it was seen twice in nine runs, and in none of five of 2728ba34.
