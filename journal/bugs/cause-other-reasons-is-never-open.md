# A failure whose cause is "other reasons" is new every night

## Who found it

A [check of the gate on real processes](../promise-checks.md#the-new-rules-of-40), with odd values for `cause`.

## How it showed

A question's `cause` gave the string `other reasons`. The line's second night failed on it as `new`, as the first had. Nothing passes falsely.

## Cause

Those words are also the key under which a batch counts the fingerprints beyond its limit. These may be anything, so no night excuses them.

## Fix

Open. Word the cause otherwise. A fix must tell the two keys apart, and stored nights have the plain words for the overflow.

## Test

`open-bugs/cause-other-reasons-is-never-open`, which is expected to fail.

## Cost

None.
