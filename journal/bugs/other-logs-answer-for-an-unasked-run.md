# Other logs answered for a run that had expired unasked

## Who found it

A review of the source listed it as a lead.

## How it showed

A run passed one version and expired. The batch was asked another, for which the run was unchecked. Other logs under its name then took its place with no rejection.

## Cause

Only the results that a member had could need attention.

## Fix

Other logs in such a member's place leave `RUN+expired`. Its own are known by their digest, in any tar.

## Test

`OtherNamesTest.otherLogsDoNotAnswerForARunThatExpiredUnasked`, with the control `itsOwnLogsDoInAnyTar`.

## Cost

A member of 3.0 has no digest, so only its very tar answers for it.
