# A gate on a batch passed its rejected runs

## How it showed

`submit --batch B --wait` with no run exited 0 for a batch whose runs were all rejected. Its digest called the earlier issues gone, and listed every
question under "No trouble".

## Cause

The command listed only the batch's stored runs, and asked the digest only if a verdict had failed. The digest left rejected runs out of "decided in
every run". Two relatives: a tar that was too long, and a run that was rejected while it was fetched from a bucket, were never recorded in their batch.

## Fix

The batch's rejections are results of the command. `--fail-on-new` always judges the whole batch. A rejected run leaves each question open, and the digest and
the page say "Not checked". The two other rejections are recorded. If the batch fails a command whose own runs all pass, the JUnit file gets an error.

`BatchRefusals` also records an upload that got 409, and a rejected one under the name of a run that the batch has. They go by names that no run can have,
so older nodes list them too. The first is removed when the same tar joins the batch, and the second when that name is next accepted.
Each rejection is stored as a [note](rebuild-forgets-acknowledged-calls.md) before it is answered.

## Test

`BatchGateTest.aBatchWithRejectedRunsNeverPasses` and the four tests after it; `SharedRecordsAfterLossTest.soDoesABatchsRejection`.

## Cost

`submit --fail-on-new` asks for a digest even if its runs all pass. So it now exits 1, 2 or 3 for the batch's other runs, as it did already beside a known
failure: 3 if they are still running, or were asked another suite only. Jobs that share a batch should gate once, at the end.

An upload to a batch reads one more znode; if the batch has rejections, two more, and its tar is hashed once more. Each rejection waits for two disks or the bucket. Neither was timed. A night that is run again
under its old batch name, with other logs, keeps that batch from passing until it is deleted. An older node neither records nor removes the two new kinds.

## Review

A later gate passed after a 409, and after a 422 under the name of one of the batch's runs. Both are mended as above; three tests failed first.
A rejection just before the loss of the catalog was missing after the rebuild, which is mended.
On a live cluster of one new node and two of 54240ace, the old nodes showed such an entry, their `digest --fail-on-new` exited 2, and they deleted it with its batch.
An empty folder and a linked subfolder failed the later gate, as they should.

A second review found four more ways to pass, and mended them:

- Logs that `submit` could not pack, as when one grows meanwhile, never reached the cluster, so a later gate passed. `submit` now sends a body that is no tar in their place, which any node rejects
  (`BatchGateTest.aBatchHearsOfLogsThatCouldNotEvenBePacked`).
- Nor did the batch hear of logs that a node may not fetch from a bucket, or does not find there (`BatchGateTest.andOfLogsThatCouldNotBeFetched`).
- Ten mended rejections kept the next from being copied before its answer (`SharedRecordsAfterLossTest.soDoARejectionAndWarningsThatFollowManyMendedOnes`). From its eleventh entry on, each rejection now lists the batch; that was not timed.
- By reading, a rejection after 25,000 others was dropped, though those could all be mended. It now leaves `further+uploads`, which nothing mends (`BatchTableTest`, which fails if that rejection is dropped again).

A third found two more, whose tests failed first:

- A later gate passed after an upload had got 400 or 404 for a tag, its suite or its `from`. The batch now hears of each (`BatchGateTest.andOfAnUploadThatWasRefusedForItsSuiteOrItsForm`).
  Such an answer now waits for the note, and is 503 without it.
- A batch could never pass again if its rejection went by `RUN`, and `submit` called the mended logs `RUN@BATCH`, or the other way round. Either name now mends the other
  (`aRejectionIsMendedThoughSubmitNowChoosesTheRunsOtherName`).

A fourth mended what those had left, and its tests failed first:

- A later gate passed after an upload under an illegal name. Such logs are now read, and noted by their hash as after a 409, so the same tar under a legal name mends them. That includes a name that is empty, or has a slash
  or a `%`, which never reached the route (`andOfAnUploadWhoseNameIsIllegal`). Logs that can't be read either leave `logs+unread`, which nothing mends. `submit --batch` sends them too (`alsoIfSubmitIsGivenThatName`).
  For this the router, and no longer Jetty, refuses ambiguous paths. An older node notes none of these.
- So it did after a 422 for a suite whose budget is over the node's `--max-budget`. The route now tells the batch of every refusal, and not of a list of them (`andOfOneWhoseSuiteIsOverTheNodesLimit`).
- The Python client did not tell a batch of logs that it could not pack (`test_client.py`).
- A shortened `RUN@BATCH` and its `RUN` did not mend each other (`aRejectionIsMendedThoughTheRunsOtherNameIsShortened`). An upload with a name of 128 characters now lists its batch's rejections, if it has any; that was not timed.

A call without the right to write must leave nothing in a batch, or any stranger could fail a night. So no fix is possible there, nor for a call that names no legal batch or is no well-formed HTTP.
Its sender fails, as does one that stops before it sends. A gate says what became of the runs that the batch was sent. No node can know how many it should have been sent.

A fifth attacked the router, on a node with tokens. Every route of `openapi.json`, and some of peers, operators and the page, was called in up to 22 odd spellings (`//`, `..`, `;`, `%2F`, `%2e%2e`, `%252F`, `%00`, a backslash),
with no token, a reader's and a peer's. All 3,147 calls got 400, 401, 403, 404 or 405. The rights go with the route that is found, and never with the path.

Of 28 odd uploads, three kinds left their batch untold, so a later gate passed: one with another parameter that is badly encoded, as in `tag=load=100%`; one whose name is encoded but is no UTF-8;
and one whose name makes the path of a call that takes no PUT, such as `a/logs`. The batch now hears of them (`BatchGateTest.andOfOneWhoseUrlIsBadlyEncodedOrLooksLikeAnotherCall`, which failed first).
A request line that Jetty can't or won't parse (a bare `%` or `%00` in the path, `%u`, a fragment, `..` above the root, over 8 KiB) reaches no route and shows no token. That is [an open bug](misread-upload-leaves-no-rejection.md), of which `a/pin` and `a/checks/b` were a part that is fixed.
