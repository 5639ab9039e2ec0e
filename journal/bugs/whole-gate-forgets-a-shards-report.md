# The whole night's gate forgets what a shard has reported

**Open.** **Found by** an independent test of the gate's fixes, which had caused it.

**How it showed.** A shard's gate reported a resolved bug's return, and the issue was muted. The whole night passed. Then a pull request at the muted rate failed, and so did that night's repeated gate. On 4.0 both pass.

**Cause.** The whole gate withholds the bug, since only the mute excuses it. `Night.yieldingTo` then drops the shard's report of it, so the bug counts as resolved again.

**Fix.** None yet. `Night.yieldingTo` could keep the earlier report of a return that the fuller gate only withholds, but a shard's count must not then set the allowance again.

**Test.** `open-bugs/whole-gate-forgets-a-shards-report` is expected to fail.

**Cost.** While it is open, a false alarm.
