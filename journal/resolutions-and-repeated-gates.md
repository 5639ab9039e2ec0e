# Resolutions and repeated gates

## The problem

A resolved bug's return passed in five ways. A resolution was an entry between two nights, in the order of arrival, and it marked only the records that the line had then.
Mutes, rewordings, late nights and runs that joined an old night each went round it.

## The rule

A fingerprint that is resolved on a line is excused there by nothing, until a night that was **begun** later has failed on it, in runs that no earlier night is known to have had. `GateDecision` asks that first.

## What was weighed

| option | why not |
| --- | --- |
| refuse a late night with 503 | a repeated call takes a new position |
| date a night by when it last gained a run | a repeated `submit` renews every member's position. And ten clean runs under the last night's name would make its old failures reopen the bug |
| one row for each line and fingerprint, in a new table | nodes of 4.0 and 4.1 serve together, and read each other's rows and answers. The old rows would need a position that nobody stored |

So the row stays, and gains the call's position. A batch's id already tells when it was made, in the nights of 4.0 too, so nothing is migrated: a row without a position counts as it did.
The price is that a night which was under way at the resolution does not reopen the bug, and the next one fails as well. That errs towards failing.

## What the properties found

`GatePropertiesTest` needs no model. It found a fault in the first form of this fix: a night that had failed on a return counted as having reported it, so its own repetition passed under another issue's mute of any cause.
Now only a later mute of that very issue lets the repetition pass.

An independent test found that a mute for another line, made while the night was under way, counted as such a later mute. It must now have this line's own rate.
It also reopened a bug with [old runs in a new batch](bugs/old-runs-in-a-new-batch-undo-a-resolution.md), so a night now keeps a sample of its failed runs.
