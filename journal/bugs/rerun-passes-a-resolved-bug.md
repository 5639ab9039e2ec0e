# A repeated gate passed a resolved bug

**Found by** an independent test of the gate's fixes.

**How it showed.** While a night with a resolved bug was under way, the issue was muted for another line's sake. The night's gate failed, and its repetition passed.

**Cause.** `LineBugs.forbids` took any mute after the night's beginning for an answer to its failure.

**Fix.** Such a mute must have this line's own rate of the bug (9c6075a92).

**Test.** `ResolutionsTest.norUnderAMuteForAnotherLineThatCameWhileItWasUnderWay`.

**Cost.** None is known.
