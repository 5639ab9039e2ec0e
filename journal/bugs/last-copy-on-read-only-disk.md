# A last copy on a read-only disk could not be had

## How it showed

By reading [vanished-folder-stays-ready](vanished-folder-stays-ready.md). A node that can't write leaves the cluster, and files were fetched only from members.

## Cause

That fix.

## Fix

If no member has a file, it is fetched from a replica that has left and still answers a knock (`Peers.leftButAnswering`). The file is checked by its hash, and that node counts as no copy.
Only nodes that saw it as a member know its address.

## Test

`UnreadableCopiesTest.theLastCopyIsFetchedFromANodeThatHasLeftForItsDisk`.
By hand, a real node could write no byte, and the other copies of its six runs were removed. It left the cluster, all six could be read, and repair made three copies of each.

## Cost

Where no member has a file, the 503 can come a second later for each replica that is frozen or cut off.

## Review

On three real nodes, one could write no byte, and the other copies were removed. Logs and reports were served from it. A damaged last copy gave 503, and so did a frozen node until it woke.
After the others had restarted the answer was 503, as the fix says, until the node could write again. Then every sound run had three copies. Nothing was found.
