# A rare variant of 3.0's nights fails pull requests after the upgrade

## Who found it

An independent test of the gate's new rule.

## How it showed

3.0 passed two nights that had a new fingerprint in one run. After the upgrade, a pull request with just those nights' failures exits with 1.

## Cause

No gate has ever reported that fingerprint, and nights of 3.0 excuse no more than the new rule would.

## Fix

None: it follows from the rule, and the reproduction still shows it. To excuse it would keep the false passes of 3.0. Gate a night of the line after the upgrade, or mute the issue.

## Test

`RegressionsTest.theNightsOfTheLastVersionExcuseOnlyWhatTheyReported` demands this answer.

## Cost

Pull requests with such a fingerprint fail until a night of their line has reported it.
