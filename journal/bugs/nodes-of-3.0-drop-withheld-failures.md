# A node of 3.0 dropped what a night withheld

## Who found it

A reading of the code.

## How it showed

In memory, with a night cut down to the fields that 3.0 knows. A bug was muted at a pull request's 2 runs of 2, and reached the line with 2 of 40. Then 40 of 40 passed.

## Cause

Failures that were only excused had a list of their own, which 3.0 does not know. The line then seemed never to have had them.

## Fix

They are among the night's failures, with a mark in their wording. 3.0 keeps them, and takes them for those of a question that it was not asked. The separate list is still read.

## Test

`RegressionsTest.itsNodesPassOnWhatANightWithholds`, which failed before, and the two after it. It was also run once with a real leader of 3.0: the surge failed, and after the unmuting the gates of both versions found the bug new.

## Cost

Nine more bytes for each such failure. A keeper of 3.0 counts them towards the most that it reads of a line.
