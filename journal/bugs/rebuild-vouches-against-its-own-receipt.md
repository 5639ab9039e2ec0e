# A rebuild exited with 0 though its own client could prove a loss

## Who found it

A [check on real processes](../promise-checks.md#the-new-rules-of-40), by somebody who had not written receipts.

## How it showed

All three nodes were put back from old copies and rebooted. `digest` exited with 4, since its receipt was missing. `cluster rebuild`, with the same receipts, exited with 0,
which the manual reads as "every acknowledged call; do nothing" (P106). It only added a sentence, and only if some call had raised the alarm before.

## Cause

`/admin/rebuild` must work while nothing serves, so it looks up no receipt. The command made no other call.

## Fix

After a rebuild without `--force` or a backup, the command makes one ordinary read. That shows its receipts, so it exits with 4 and raises the alarm, as every other command does.

If only another client's receipt has raised the alarm, the rebuild still exits with 0 and says so in its message. Any client can make one up, and no receipt may fail another client's call.

## Test

Two cases of `ReceiptsTest` had required exit 0 there, and now require the refusal. The first was seen to fail without the fix.

## Cost

One more request for each rebuild.
