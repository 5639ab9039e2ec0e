# A new fingerprint passed among "other reasons"

## Who found it

An independent test of the clients and the gate, on a real node.

## How it showed

With 2,940 fingerprints on main, a pull request with new ones passed. One with the old ones in another order failed.

## Cause

Beyond 2,048 fingerprints a question's further ones counted as one, and a night's record of that one excused any.

## Fix

Nothing excuses that remainder. So that such a night can still pass, the limit is 8,192.

## Test

`ManyFingerprintsTest`, whose two cases failed before.

## Cost

A batch beyond the limit always fails the gate. A night's record can be four times as large, and one over 4 MiB is refused. Fingerprints after the first 2,048 are sorted into issues without comparing their reasons.
