# Looking for warnings took minutes outside the budget

## How it showed

With `budget = 0`, a list of 24,000 strings on a million messages, or a conjunction of 24,000 reads on two events, gave no verdict in 50 s,
and could not be cancelled.

## Cause

Each string scanned its column anew, and each read walked all the conditions around it. No allowance counted either, and neither passed a
safe point.

## Fix

`OccurringStrings` keeps a column's codes once it has been asked for more than three. `EmptyReads` answers once for each column of an
aggregate. The conditions that unset reads are held against are counted, and beyond two million the verdict says that the rest was not
worked out, as in [warnings-vanish-on-large-runs](warnings-vanish-on-large-runs.md). Every expression passes the question's safe point.

## Test

`LargeRunWarningsTest.aLongQueryTakesWorkInProportionAndCanBeStopped`. `eachOfManyStringsIsLookedFor` checks that the kept codes give the
same answer; that they are quicker is shown only by timing: 2 s for that list, and 9 s for that conjunction.

## Cost

A conjunction of over about 2,000 comparisons of a variable that some process lacks earns the warning that it was not worked out.

## Review

The first test failed once the count of conditions was lifted. Lists of 20,000 strings and conjunctions of 1,000 reads were among
[the shapes that were tried](confirmation-outlasts-budget.md#review), and passed a safe point every second.
