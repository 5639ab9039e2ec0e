# Old rejection returns for a valid run

**Found by** an independent check of recorded calls.

**How it showed.** Once a valid run had gone, its report gave the 422 of earlier logs of that name.

**Cause.** The name's last rejection was taken for its last run.

**Fix.** A run that goes marks its name's rejections as replaced. Only a call with their hash still gets them.

**Test.** `UnvalidatedRunsTest.aRejectionIsNotThatOfALaterRunWhichHasGone`.

**Cost.** One more scan for each run that goes.
