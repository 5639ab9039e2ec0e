# A plain write may only add

## The problem

A write without `Cutcheck-Sent-At` that a proxy has held back is, byte for byte, the call of a client who means it now. 3.1 guessed: `ArrivalClock` watched for pauses of the node and for idle connections and dated
calls back, and a second removal of the same thing got 428. A first `DELETE` that came after a pin still destroyed the run.

## Options

| option | why not |
| --- | --- |
| guess better | there is nothing left to observe |
| keep what a plain `DELETE` removes for a time | a second life cycle for runs, and no help for edits, mutes and revocations |
| demand the header for every write | breaks the README's one-line upload, for no loss that it prevents |
| **demand it for what removes or replaces** | chosen. `Call.replace` is the rule, and `Setting.set` goes through it unless nothing was ever set |

## Where the line is

- Using a free name is adding, also after a deletion: a run, a batch, a suite. The worst that a late copy does is to bring data back, or to cause a 409.
- Bringing back a mute, a merge, a token or a hook is not. A late mute excuses failures, and a late token undoes a revocation.
- An upload never needs the header, so its tags still replace older ones. Ignoring them would have changed what a repeated upload does, in silence.
- Any cancellation of a batch's check needs it. Whether that takes anything back is known only after the order's last step, and a refusal must change nothing.
- Deleting a run that is not there needs it while the cluster is in doubt, since that deletion would keep the run from being found in the store.

## A wrong guess

The first plan gave a plain call no position at all. But a node repeats a command that it has had no answer to, so one call's command can reach the catalog twice, with a deletion in between. And two uploads of one run under two names
are kept apart only by their positions. So a plain call still gets the position at which a node takes it up. That is a barrier and no estimate, and nothing that can lose data rests on it.
With the estimates went `Call.sentBy` and the difference between "before" and "surely before".
