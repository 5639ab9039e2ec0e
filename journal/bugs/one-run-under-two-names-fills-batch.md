# A link to a run, sent by a second command, made a short batch whole

## Who found it

It was a known issue of 3.0. An independent review of those wrote its reproduction.

## How it showed

One command sent two seeds, and another `latest`. The batch declared three runs, and passed.

## Cause

Only one command's runs were compared with each other.

## Fix

A member keeps its `UploadOrigin`, whose path has links followed and endings such as `.tar` or `.bak` left out. An upload from that path is compared with the member, and gets its name if the logs are the same. One that may not be renamed leaves the rejection `RUN+twice`. A link to a folder that has other logs by now is another run.

A first fix went by the ending and the tar's hash instead. An independent test of it found that `disk-backup` was taken for `disk-copy`, that a link counted again once the logs were compressed, and that a renamed tar did not mend its own rejection. `RunIdentityTest` has all three.

Naming a link after its target was the other choice. It would have renamed users' runs, and given `a -> 1/logs` and `b -> 2/logs` one name.

## Test

`RunIdentityTest` sends a folder, a link, a tar and a backup, with each coming first once. Without the fix the second makes the batch whole.

## Cost

One more row for each member, and 22 bytes of URL for each run. A copy in another folder is still another run, as two seeds may give the same logs.
