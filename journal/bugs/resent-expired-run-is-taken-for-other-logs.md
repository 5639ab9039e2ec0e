# An expired run that was sent again was taken for other logs

## Who found it

An independent check of clients' records against the promises, on real nodes.

## How it showed

Two batches had been sent the same logs in different tars. After the run's expiry the second got its own tar again. It lost the run's other verdicts, and got a rejection that nothing mends if the run had failed.

## Cause

A member knew only the hash of the stored run's tar, which was the other batch's.

## Fix

A member also keeps the hash of the tar that its batch was sent. Any tar that takes an expired member's place is asked all that the member was. If the member had not passed and the tar is unknown, the rejection lasts until the new results equal the old ones.

A digest of the logs in every member would tell at once, but costs a tenth of a check on each upload.

## Test

`OtherNamesTest`, and the model of `CommandHistoriesTest`. The former fails without the fix.

## Cost

A failed run that is packed anew counts as rejected while it is checked again.
