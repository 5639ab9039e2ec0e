# A failure whose cause is "other reasons" is new every night

## Who found it

A [check of the gate on real processes](../promise-checks.md#the-new-rules-of-40), with odd values for `cause`.

## How it showed

A question's `cause` gave the string `other reasons`. The line's second night failed on it as `new`, as the first had. Nothing passes falsely.

## Cause

Those words are also the key under which a batch counts the fingerprints beyond its limit. These may be anything, so no night excuses them.

## Fix

Stored nights have the plain words for the overflow, so it is the cause that changes: its key is put in quotes, as a blank one already was. So is a value that begins with a quote, or the two would share a key.

## Test

`CauseTest.noValueIsTakenForABatchsOverflow`. The reproduction on a real node exited with 1 before the fix, and with 0 after it.

## Cost

None.
