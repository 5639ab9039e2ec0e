# Calls that had waited in a paused node undid later ones

## How it showed

A client gave up on a paused node, repeated an edit, an unpin, a cancellation or the deletion of a suite elsewhere, and then changed its mind.
When the node went on, the first call undid the last: a bad run passed the wrong suite, a pinned run was destroyed, a job was dropped.

## Cause

Each route applied itself to whatever it found, on every attempt. A few first looked whether the client was still there, which says nothing about the moment of the commit.

## Fix

One mechanism, for every route under `/v1` that writes.

1. **Arrival.** Before the handler runs, the call passes the barrier and notes the catalog's last transaction (`CallArrival`). Only then is the client looked for. So if it gives up, all that it does next comes after the arrival.
2. **Marks.** Each call leaves marks, such as `deleted,run,r17`, also when it finds nothing to do: a repetition that was a no-op must stop the first attempt too. `CallIntent` says which marks a call leaves, and to which it yields.
3. **Guard.** Every transaction of the call, on any attempt and on any node that an upload is passed to, is conditional on those marks being no younger than the arrival (`CallGuard`, through `Znodes.commit`).
   Nor does a call change a run that is younger than itself. Otherwise the answer is 503. Nothing is tried again on the client's behalf, since the client may be gone unnoticed.
4. **A close that never arrives.** `ArrivalClock` notices a pause of 250 ms. A call that is read within a second of one (longer if the node is behind), or whose arrival takes over a second to note, is dated back to before that.

A writing route that answers 2xx without the guard fails with 500. Marks go after 6 to 16 hours, and a call from before that is refused, so no timeout is trusted.

What no node can know: a request that is held back on its way, with its close, looks like a new one. So does one whose client, unable to close, gives up, repeats it and changes its mind within
a pause of under 250 ms, or within the second in which the arrival is noted. No fix is possible for a client that says no more than method, path and body: its late request has the same bytes,
at the same moment, as that of a client who means it now, and a node must serve that one. Our own clients [say when they sent it](held-back-call-undoes-later-ones.md). `POST /admin/rebuild` only looks for its client, since there may be no catalog.

During an upgrade, older nodes leave no marks and heed none. A call on a new node still spares a run that an older one has made since.

## Test

`LateCallsTest` sends each writing route of `/openapi.json` to a paused node, once with the connection closed and once with it left open, and fails if a route has no case.
`MarkTableTest` holds a call up before each of its transactions, and `ArrivalClockTest` has the dating.

## Cost

- Availability: of two calls under way of which one could undo the other, one gets 503. So may one that follows such a call at another node, within a second of a pause. Uploads to a batch get 503 while it is being deleted.
- Speed (not measured): a few more reads for each transaction; for calls other than uploads one more transaction, and for some one more barrier. Each node reads two znodes twice a second.
- Formats: `/marks` in the catalog, with one znode for each upload for some hours; a passed-on upload has `found.arrival`. Older nodes ignore both. Backups have no marks.

## Review

Three things broke, and are mended. Each has a test that was seen to fail.

- A request that is held back with its close: [held-back-call-undoes-later-ones](held-back-call-undoes-later-ones.md).
- The table lacked a pair: a late `DELETE` of a run destroyed it though it had been pinned since. It now yields to the pin (`LateCallsTest`).
- A node that paused again before it had caught up dated calls back ever further, and so refused each repetition of a sound call. What it sees meanwhile now counts after 20 turns (`ArrivalClockTest`).

A sound call without `Cutcheck-Sent-At` can still get 503 just after a pause. A client that waits can't be told from one that is cut off, so that stays. It is rare: with six busy loops on four cores, no node
paused for 250 ms during the 399 writes of `HttpApiTest`, `NightlyHabitsTest`, `IssuesTest` and `DocumentsTest`. With every call dated back on purpose, `DocumentsTest`, `StoppingWorkTest` and `SecuredClusterTest`
passed, and `HttpApiTest` failed at one step, which deletes a run that another node has just stored.

By reading only: marks and `/doomed` are swept by the coordinator, one of 256 shards at each tick, and the read token can leave at most 16 marks for each run that exists.
An older node may acknowledge a half-cleared run again. That kept the nonce which its tombstone names, so no rebuild would have restored it; a doomed record now gets another
(`WholeDeletionTest.aHalfClearedRunThatAnOlderNodeAcknowledgesAgainDoesNotCountAsDeleted`, which edits the record as such a node would).

That 503 could have failed a test by chance. The tests' own client now repeats such a call once, with the header, as [http.md](../../docs/http.md#every-night) says, and that one must be served.
