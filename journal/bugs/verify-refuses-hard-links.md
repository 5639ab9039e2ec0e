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

## Review

21 hand-made tars were checked, and each report verified. Chains of links, long GNU and pax names, links to a compressed log, to an ignored file and to one that is replaced later were confirmed, and so were the rejections of links forward, to themselves and to a `.txt`.
Six true reports were still refused: a link, or a symbolic one, whose header states a size; a folder with a line break in its name (two kinds); `/x` beside `x` as a link's target; and a name that ends in `/.`.
All are mended (`VerifyCommandTest.soHasOneInATarWithOddPathsAndSizes`, which failed first).

Of 26 more, three true reports were refused, since a link had its size in a pax header. That is mended (`soHasOneThatFollowsALinkWithASizeInAPaxHeader`, which failed first).
Two are rightly refused, since GNU tar finds other logs in them than `check` does: one with a `path` in a global header, and one with a log inside a file whose name ends in `/`.
