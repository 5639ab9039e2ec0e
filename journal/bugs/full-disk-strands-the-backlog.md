# Uploads left no room for their own reports

**Found by** an independent test of full disks.

**How it showed.** Of 3,418 acknowledged runs 2,378 never got a verdict, because their reports found the disks full.

**Cause.** Uploads were admitted down to a fixed reserve, and a 202 leaves a backlog of any length.

**Fix.** `ReportRoom` keeps from new runs twice the usual report, and 8 KiB, for each queued job whose report would lie on this disk. Repair may use that room.

**Test.** `ReportRoomTest`.

**Cost.** Uploads get 503 sooner: by 2 to 15 GB a disk for 20,000 full-size runs on three nodes. Each node reads the backlog every 30 s, and sooner as its disk fills.
The usual report is an average of the last few dozen, so a backlog with far larger ones can still outgrow it. Rechecks are counted once queued, but are not refused.
