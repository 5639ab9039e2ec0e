# A run that was pinned as `RUN@BATCH` made a new batch of that name fail

## Who found it

An independent test of the clients, on real nodes.

## How it showed

After a pull request's failing run was pinned and its batch deleted, the fixed run got "the cluster has other logs under this name", every time.

## Cause

`UploadTargets` took any run called `RUN@BATCH` for the batch's own, and had no further name.

## Fix

Only a member is the batch's own. Otherwise the name is qualified again, as `RUN@BATCH@BATCH`, and all those names mean one run within the batch.

## Test

`RunIdentityTest`, with two pinned runs. It fails without the fix.

## Cost

After 16 pinned runs of one name and batch, the answer is 409 again.
