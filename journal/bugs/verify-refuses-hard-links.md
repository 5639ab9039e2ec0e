# `verify` refused a tar with a hard link

## How it showed

"The two readers of the logs disagree", of a true report.

## Cause

`LogFiles` read a link's own content, which is empty.

## Fix

A second pass gives each link its target's content.

## Test

`VerifyCommandTest.aLogThatIsAHardLinkInATarHasItsTargetsEvents`.

## Cost

A tar with links is read twice, and one target at a time is held in memory.
