# A keeper that starts while its name does not resolve stays an ordinary node

## Who found it

An independent test of the operator's tools.

## How it showed

Three keepers restarted during a short outage of DNS. The cluster was not ready 75 s after the names resolved again (P80, P101). Another restart cured it, and nothing was lost.

## Cause

`CoordinationFlags.ownAddress` decides once, and takes a name that does not resolve for another machine's. A node whose `--host` is spelt as in `--keepers` needs no lookup.

## Fix

Open. None was tried. Refusing to start would also stop every node whose list names a keeper that is gone for good. The node would have to go on looking, and start its server late.

## Test

`open-bugs/keeper-started-without-dns-stays-a-member`, which is expected to fail.

## Cost

None.
