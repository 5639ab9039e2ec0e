# An issue passed above the least rate that its digest named

## Who found it

An independent test of the gate.

## How it showed

Ten fingerprints failed 20% of the runs, and the digest said that 9.5% would be noticed.

## Cause

The allowance was that of the commonest fingerprint, beside the whole issue's count.

## Fix

`RateLimits` names a count from which the gate fails however the runs are spread: the joint test's, or one more than all the fingerprints' own limits together.

## Test

`AllowancesTest.anIssueFailsAtTheRateThatItsDigestNamesHoweverItIsSpread`.

## Cost

For an issue of several questions that fail together, the rate named is higher than the gate needs.
