# Wrong listings still hid a rejection, and a run after a late put

Status: fixed, but for [what outwits the index](wrong-listings-outwit-the-index.md). WRONG: a false pass, on a store that breaks what [promises.md](../../docs/promises.md#on-an-object-store) asks of it.

## How it showed

A tester of [the fix](lasting-wrong-listings-hide-a-run.md) found both on a real node. With listings that left out `notes/`, a rebuild succeeded, and a batch had lost its rejection.
And a slow put of a node's head landed after a later one, just when the node was killed. An acknowledged run was then not in the index, and wrong listings hid it from a rebuild.

## Cause

The index had only manifests, and only a rebuild read it. Each node had one head, which a late put could set back, and only that node's memory could mend it.

## Fix

The key of every note, and of every suite or change to an issue, is in the index before its call is acknowledged. A rebuild takes those that are listed, and those of the index that a get finds.
So does the survey of a restored catalog, for manifests too. After an upgrade the sweep adds what older versions have stored.

A node has four heads, and readers take them together. It puts no head that has a put under way, and moves on from one whose put has failed or was slow. After a restart it begins two beyond its latest.

## Test

In `HiddenRunsTest`: `notesAndIssuesThatEveryListingLeavesOutAreFound`, `aRestoredBatchDoesNotPassWithoutARunThatEveryListingLeavesOut` and `aLatePutTakesNoRunOutOfTheIndex`. All six cases fail without the fix.
`theIndexKeepsEachRunOfManyAndForgetsTheRest` now counts the nodes that have heads, where it counted heads.

## Cost

A deletion, a query, a rejection, a suite and a change to an issue wait for one more put, which a node's callers share. A node's first write in a session waits for up to twelve gets, not three.
While four puts of its heads hang, its writes wait, and get 503 after a minute. A rebuild reads the index twice, and a survey once, with a get for each key that is not listed. Nothing is measured.

## Review

Run on one real node. Both first cases pass. With listings that left out all notes and issues, a lost and a restored catalog each got back 120 rejections, a suite, and the deletions of a run and a batch. A mended rejection did not return.
Before its rebuild, the restored catalog showed each batch rightly or gave 503. Nothing was found. Several nodes were not tried, and the tests were not run without the fix.
