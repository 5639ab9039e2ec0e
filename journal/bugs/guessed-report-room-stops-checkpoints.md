# The room that was kept for reports stopped all checkpoints

**Found by** an independent test of [the fix for full disks](full-disk-strands-the-backlog.md), which had caused it.

**How it showed.** With 1,500 long searches queued on 300 MiB, a node refused uploads with 266 MiB free, and saved no checkpoint.

**Cause.** Checkpoints were bounded by the room for new runs. And before its first report a node guessed 128 KiB for each.

**Fix.** They are bounded by the room above the reserve, as before. The guess is 32 KiB.

**Test.** `ReportRoomTest`, for the checkpoints.

**Cost.** Until its first report, a node keeps too little for full-size runs.
