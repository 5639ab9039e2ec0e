# Batch calls disagree about a waiting upload

**Found by** an independent check of recorded calls.

**How it showed.** Three calls on a batch showed a run whose plain upload still waited, and three did not.

**Cause.** Each reader had to leave such runs out by itself.

**Fix.** `MemberTable.isShown` and `hidden` serve the batch's lists, counts and verdicts. An order does not check such a run, and does not count it when it cancels or deletes it. The gate still waits for it.

**Test.** `UnvalidatedMembersTest.noCallOnItsBatchShowsARunWhoseUploadStillWaits`.

**Cost.** One more lookup for each batch that is listed.
