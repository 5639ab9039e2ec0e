# The whole night's gate forgot what a shard had reported

**Found by** an independent test of the gate's fixes, which had caused it.

**How it showed.** A shard's gate reported a resolved bug's return, and the issue was muted. The whole night passed. Then a pull request at the muted rate failed, and so did that night's repeated gate. On 4.0 both pass.

**Cause.** The whole gate withheld the bug, since only the mute excused it. Its record replaces the shard's, so the bug counted as resolved again.

**Fix.** A gate does not withhold a return that an earlier gate of its batch has failed on (`Gate.night`). The night then reads as if the whole gate had failed before the mute, and the allowance is the whole night's rate.

**Test.** `ResolutionsTest.theWholeNightKeepsAShardsReportOfItsReturnAndMeasuresIt`.

**Cost.** None.
