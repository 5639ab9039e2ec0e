# A mute that was set in mid-upgrade failed a healthy line

## Who found it

An independent test of the gate's new rule.

## How it showed

An issue was muted through a new node while nodes of 3.0 remained. A pull request with main's own failures then failed, since another line lacked one of them. The new rule caused this.

## Cause

From reading: a leader of 3.0 drops the line from each of a mute's rates. The lowest then counts for all, and that was the other line's zero.

## Fix

None of its own. Since [another fix](rate-zero-excuses-a-new-bug.md), a mute stores no rate of zero.

## Test

The reproduction, a rolling upgrade of three real nodes, exited with 0 when it was run again. The project has no test of its own for this case.

## Cost

Such a mute still holds every line to the lowest of their rates, which can only add alarms. Mute the issue again after the upgrade.
