# A search went on from an earlier checkpoint than its last

**[Fixed](twice-leased-search-loses-its-checkpoint.md).** The verdict was the local one, so only time was lost. P69 allows one checkpoint interval.

**How it showed.** `SpreadSearchTest.theOwnerFailsAndItsLastCheckpointIsResumed` failed once with a paused owner, at a load of about 75. The owner had saved 102.7 million steps, and other nodes resumed at 80.7 and 1.1 million.
The test left that node paused, so three more of its cases failed. The nodes' logs were not kept.

**A likely cause, by reading only.** A job whose machine is short of CPU is leased to a second one too, which resumes from whatever is saved by then. Both then save under one key, and in `CheckpointStore` the last writer wins.
So the one that is behind can replace a later checkpoint. The 1.1 million may be that second start, before the pause.

**What was proposed.** Keep the steps in the checkpoint's row, and refuse to go back unless the stored one can't be read. Show it first with an owner that is starved.
