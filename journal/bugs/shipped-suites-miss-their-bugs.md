# The shipped suites and the cookbook passed the bugs that they name

## How it showed

Runs with a forgotten commit, an outcome that changed across a crash, a stale append, a leader from `init`, or one vote counted twice passed
with `--strict`.

## Cause

The queries asked about one moment where the property is about "ever", ranged over `events`, which has no initial states, or counted
messages for senders.

## Fix

Every query was read against its description. These changed, in `suites/` and the cookbook alike:
- atomicity, final outcomes, election safety, log matching, leader completeness and state machine safety range over `history`;
- leader append-only also compares an entry's term;
- `commit_without_votes` counts participants;
- `stale_read` includes a read that is sent by the event that hears of the write;
- `quorum_lost` and `majority_falls_behind_the_holder` no longer assume a number of replicas.

## Test

`SharedSuitesTest`, through seven new runs under `fails_on`, and `CookbookTest.aDisguisedBugIsFound` and
`aReadIsStaleThoughItIsSentByTheEventThatHearsOfTheWrite`.

## Cost

On a healthy payments run of 512 processes and 2 million events, all eleven questions of the two suites are still `never_held`, confirmed in
full, with no warning, in about the same time. With all bugs planted they took 8 s for 4 s (one run each). A copy of the old suites stays as
it was.

## Review

Five of the Raft questions and the first two of two-phase commit were held against the properties written out in Python, on 400 random runs for each
suite, with initial states and forgetting. No bug was missed. The cookbook was not tried in this way.

All eight of the cookbook's cases under "Test" were seen to fail with its old text. Its fast recipes had never met their bugs, and all do in `CookbookTest.eachFastRecipeFailsOnARunWithItsBug`.
In `examples/ratis`, `log_matching` and `acknowledged_write_is_kept` looked at one cut, and missed a bug across a crash. Both now range over `history` (`SharedSuitesTest.theSuiteForRatisSeesABugAcrossACrash`).

Later, all questions of the three suites but the peak, and the cookbook's second group but `duplicates_were_tried`, were held against their descriptions written out in Python, on 400 random runs each, with messages, clocks, forgetting and initial states.
One missed its bug: `bank_total` excused for ever the money of a transfer that one side had committed and the other aborted. It no longer does (`CookbookTest.aDisguisedBugIsFound`, which failed first),
and a healthy run of 30,000 events is still decided by induction. The first group was only read again.
