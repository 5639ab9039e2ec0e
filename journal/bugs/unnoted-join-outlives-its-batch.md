# A join that left no entry made a failure old once the later batch was deleted

Status: fixed. WRONG: a false pass of `--fail-on-new`.

## How it showed

The developer of [the rule for checks in doubt](deleted-staging-batch-erases-a-clean-night.md#fix) found it by reading, and showed it in simulation.
Tuesday's failing run joins Monday, which has bound the suite, and Monday gets no entry: an older version's node took the upload, or [the check came at the same moment](check-races-with-a-join.md). Tuesday is deleted and sent again, and its failure is old.
By reading, a rebuild did the same if such a node took Tuesday's check and Monday bound the suite only afterwards, since the order of the two is lost.

## Cause

A check counted for a night unless an entry spoke against it. Whoever failed to write one caused a false pass.

## Fix

The burden of proof is turned round. If the run has left a batch, has come from a later one, or got the check when it was in a later one too, its failure counts only if the night surely *owns* the check (`Joining.owns`):

- the check is older than the batch, or came in the transaction by which the run joined it. Nodes of every version leave those signs, so a fixed seed stays ongoing through an upgrade; or
- the run's znode in the batch has the word `SUITE+own`. An upload with that suite writes it in its own transaction, and so does a check of the whole batch, afterwards. When a run joins its second batch, the first gets it for all that the run was asked until then.

A manifest's `askedBefore` has the word for each check that is owned in either way, since a rebuild loses the transactions' order. A word that is lost, or was never written, can only cause an alarm.
The doubt no longer depends on `+later`, `+part` or the time of a binding. `+all` is no longer written, and no longer believed once a rebuild has made it.

## Test

`BatchSuitesTest.notEvenIfTheLaterBatchIsThenDeleted`, which was expected to fail.
`SharedRunHistoriesTest` plays random uploads, joins, checks of batches, deletions and rebuilds, by current and older nodes, against a model that knows who has asked. No failure may count for a night if only a later one has asked it,
and with current nodes alone each that a night has asked by name must count. It passed 4,000 histories of each kind. It stops at `CheckTiming`, and imitates the routes and the older nodes.

## Cost

A known failure is new once more if only shared runs show it and the night before has no proof. That night's check of the whole batch ends the doubt. These lack the proof, and look just like the bug:

- a check that an older node has asked by name, if it came after the night began, not with the join, and the run has left a batch or was in a later one by then;
- a check of a run that has left a batch, after a rebuild by an older version or from an older version's manifest. If that manifest has no `askedBefore`, it is any shared run's, in all but its last batch;
- a check that came after the night began and that the night never asked by name, if the run has left a batch;
- those for which the znode's 4,000 bytes have no room, or whose word a restore has lost.

A run's znode in a batch may now have data though no rebuild has made it. A node of the previous build then refuses a check of the whole batch, with 503, if such a run joins during that call.
A shared run's upload reads and writes up to two znodes more, in the same transaction. A check of a whole batch reads its runs' records once more, and writes a znode and a manifest for each shared run. Nothing was timed.

## Review

Somebody else played random histories of uploads, joins, checks of batches, pins and deletions on real nodes, and asked the later night's digest whether the failure alarms.
- 50 with a lost catalog in the middle, and again at the end: every answer was right.
- 145 beside a 2.0 node: no false pass, and 18 false alarms. One kind is not among the costs above: the night has asked the run by name through a current node, after it had joined, and the older node then takes its upload to a second batch, which is deleted.
- 45 with a restore: no false pass, and two false alarms whose word the restore had lost. An earlier series was cut off after about 75, with ten false alarms, and one pass that was right, since a pin had kept the scratch batch.

The removed lines of the tests only made them expected to fail. The tests were not run without the fix. Calls at the same moment and 1.0 nodes were not tried.
