# "Can two transactions overlap?" ended in an internal error

**Who found it.** An independent test of the engine.

**How it showed.** A join of two pairs of events under `not before` was `failed`, on 40 events. 3.1 answered it.

**Cause.** `ColumnStore.onlyState` serves its callers as "has a column", but admitted the attributes of the order, which have none. One caller had an exception for one of the three.

**Fix.** `onlyState` excludes all three, and that exception is gone.

**Test.** `RewritesKeepAnswersTest` holds such joins against brute force, with and without a skew.

**Cost.** None.
