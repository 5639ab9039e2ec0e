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
