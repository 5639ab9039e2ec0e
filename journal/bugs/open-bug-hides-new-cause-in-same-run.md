# An open bug hides a new cause in the same runs

**Fixed for a question that states its `cause`. Open for default keys.** **Found by** an independent test of the gate.

**How it showed.** A pull request added a second bug, later in the six runs that an open one already failed. The gate passed.

**Cause.** A verdict has one witness, and its cause was evaluated only there.

**Fix.** `FurtherCauses` asks a failed `possibly` again, with the causes that it has left out, up to eight times and with no budget beyond the free allowance. The verdict lists what it finds under `further_causes`.
Each is a fingerprint like any other, for the gate, the exit code and the JUnit file. The gate's rule is as it was.

- **A value counts only where a failure begins.** A bad state lasts, and `label(p)` takes every label meanwhile. So each last event of the new witness must make the query true, or true of more members.
- **The catalog still has one row for a run and question,** with the further keys in a field that 4.0 ignores.
- **A question's counts no longer add up.** The batch counts a run once, and a joint allowance once for each cause, so the bound on false alarms holds. A mute of any cause would then have allowed a multiple of its rate. So a night also keeps how often each cause was a further one.
- One key for all of a run's causes would have needed none of that. But each combination of known bugs would be new, and a resolved bug would be excused in an open combination.

**Measured** on the simulators of five shipped suites, with 30 runs of each of 44 planted bugs. Of 515 further questions, 37 held, 466 did not, and 12 were too much work, all about isolation.
Fourteen verdicts got a further cause, each of which the same bug has as its first in other runs. So no bug got a new fingerprint. Checking took 7% longer.

**Test.** `CauseTest.aFailureHasEachCauseWithWhichItBegins`, `FurtherCausesTest`, and `LinesTest.anOpenBugHidesNoOtherCauseInItsRuns`.

**Cost.** On runs of two million events, twelve failed questions took 0.04 to 3.4 s for their reasons and further causes together. Questions that pass, or whose cause is a constant, take no longer.
A known bug that was hidden so far fails the gate once. A rise that is spread over causes which share their runs is noticed later.

## What is still hidden

- **A second default key.** It is no expression that a query could leave out. `open-bugs/open-bug-hides-new-cause-in-same-run` shows that, and is expected to fail.
- A cause whose question is too much work, or comes after the eighth.
- One whose value also occurs while the first bug's bad state lasts, if the search meets that first.
- One that reads no name of the query, while the query stays true.
- Those of a question that fails without a witness, or is a `definitely`.
