# Old runs in a new batch undid a resolution

**Found by** an independent test of the fixes of resolutions.

**How it showed.** After `--resolve`, an earlier night's runs were gated again as a new batch. That failed, rightly, and opened the bug. Its real return then passed the next night.

**Cause.** A night counted as later than a resolution if its batch was made later, whatever its runs were.

**Fix.** A night keeps a sample of each fingerprint's runs, as hashes of their logs and their names without `@BATCH` (`RunSamples`). It does not open a resolved bug if its sample has a run that a night from before the resolution had.

| also weighed | why not |
| --- | --- |
| the hash of the whole night's logs, which was built | it misses a part of a night, or one with further runs. And it takes fixed seeds under new names for old runs |
| the position at which a run was first stored | a deleted run gets a new one, and so does `RUN@BATCH` under another batch |

A harness with fixed seeds and fixed names sends what nobody can tell from old runs. Its nights fail until a person mutes the issue after one of them, which opens the bug. Without that exception no mute could end its alarms.

**Test.** `ResolutionsTest.oldRunsInANewBatchDoNotOpenIt` and `fixedSeedsFailEachNightUntilTheyAreMutedAfterThat`.

**Cost.** Up to 256 numbers in a night's row, or one for each fingerprint if that is more. A night with old and new failing runs leaves the bug resolved, so the next fails too.
Old runs still count as new under other names, or if no night of the line's last 200 has sampled them, as when 4.0 recorded theirs.
