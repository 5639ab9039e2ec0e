# A harmless event made a known bug new

## Who found it

An independent test of what 4.0 had admitted.

## How it showed

One run rebooted on the way to a known failure, and the night failed on a new key.

## Cause

Any labelled event without a message, between two deciding events, went into the key.

## Fix

It does so only if it changes something that the question reads. Or it may change what its process changes in the events that lead to the failure. Questions read the effect and not the guard, so without that a restart that forgets a guard or a vote would pass as another bug. An independent test showed that of the first form of this fix, which had the exception only for a third process.

## Test

`CauseKeysTest.anEventOnTheWayCountsOnlyIfItChangesWhatTheQuestionReads`, and the test after it.

## Cost

A bug whose only key ended in such an event is new once. Two bugs that differ only by a crash which changes nothing of the kind share a key, unless the question has a `cause`.
