# A failed call took its repetition's key out of the index

Status: fixed. WRONG: a false pass, only after the catalog's loss, and on a store whose listings are lastingly wrong. Its first form was a regression of [the numbered heads](wrong-listings-outwit-the-index.md).

## How it showed

The tester of that fix found it on real nodes. An edit of a suite was repeated while its first call waited for a put of the head, and that put failed. The repetition was acknowledged, but a rebuild succeeded without the edit, and a bad run passed.

The developer of this fix found a second form, and showed it in simulation. A node acknowledges the edit and restarts. Its first call to the index is the same edit, and fails.

## Cause

A failed call took out the keys that it had added, so that they don't pile up while puts fail. Meanwhile another call could have come to rest on one, or the node could have found it in its stored head.

## Fix

`ManifestIndex` keeps with each key the one call that has asked for it. Once a second asks, or a stored head has it, it is nobody's. A failed call takes out only its own.

## Test

`HiddenRunsTest.aFailedCallLeavesItsKeyToAnotherThatStoredTheSame`, whose two cases failed without the fix. The tester's script now keeps the edit.

## Cost

A key stays if two calls for it both fail, until its page is weeded. No format changes.

## Review

The change was read, with its paging and weeding, and no gap was found. The first script kept the edit on a real node. Both cases of the test fail if a failed call takes out all its keys. No new case was run.
