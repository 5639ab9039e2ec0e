# A planted bug of the checker escaped the committed claims

**Found by** `CheckerBugsTest`, in the first full CI after the work on speed.

**How it showed.** One of 11,812 planted bugs, in `YieldedRow`, confirmed a fresh false claim and no committed one.

**Cause.** Probably a [shortcut for a leading `for`](../work-in-vain.md), which now drops the cases that used to show that bug. The checker itself misjudged nothing.

**Fix.** That claim is kept, as the test asks.

**Test.** `check/src/test/false-claims/5517651a.txt`.

**Cost.** None.
