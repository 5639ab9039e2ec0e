# A late upload removed a later rejection from its batch, or brought back one that was mended

## How it showed

Random sequences of writing calls on a real node. In each, one call was made, then others, and then the first once more, with the `Cutcheck-Sent-At` from before. Two kinds of upload changed the batch:

- A sound one mended a refusal that had come since (`RUN+again`, `logs+HASH`), so the batch passed without those logs.
- A broken one, whose name had been uploaded with corrected logs since, got 409 and was listed as `logs+HASH`. Only the same tar mends that, so the batch failed for good.

## Cause

`BatchRefusals.mendedBy` read the rejections when the upload was carried out, and not as they were when it arrived. A refusal was recorded with an upload's `CallIntent`, which yields only to deletions.

## Fix

An upload mends only what is older than its arrival (`BatchTable.rejectedBefore`). If its node has stood still and can't tell, it gets 503.
A refusal yields to later uploads of its name (`CallIntent.refusal`), if the call says when it was sent, may have waited for its node, or has lost its client. Plain uploads that race for a name still get their 409 at once.

## Test

`LateCallsTest.aLateUploadMendsNoLaterRefusal` and `aLateRefusalDoesNotFailABatchThatWasMendedSince`.

## Cost

One more read for each rejection that an upload mends, and one more condition in a refusal's transactions; not measured. A client that sends the header and loses a race for a name in a batch gets one 503 before its 409.

## Review

Two more orders were tried, and both tests failed first:

- A late sound upload still mended a later rejection that went by the run's own name, since that counts as mended once the batch has the run. So the batch passed.
  A rejection now leaves the mark `rejected,batch,BATCH,RUN`, and an upload to that batch yields to it (`LateCallsTest.norOneThatGoesByItsOwnName`).
- Late logs under a taken or an illegal name were listed again, though they had been stored under another name since. An upload that mends `logs+HASH` now leaves a mark
  to which such a refusal yields (`logsThatWereStoredUnderAnotherNameSinceAreNotListedAgain`).

Each upload to a batch reads one more mark, and has one more condition in its transaction; not measured. A sound upload that races a rejected one of its name may get one 503. Older nodes neither leave nor heed these marks.

The two marks were then read once more, for a lasting 503 and for a refusal that is dropped. A call yields only to marks from after its arrival, and gets 503 then, so its repeat goes through. Nothing was run or found.
