# A hook heard that an issue was gone, and its return passed

## Who found it

An independent test of what 4.0 had admitted.

## How it showed

After 4, 0 and 6 failures of 200, the last word was `issue.gone`.

## Cause

"Gone" and "back" went by one clean night, and the gate by Fisher's test. The event was sent before the night was recorded.

## Fix

On a line, an issue is gone on the first night after which nothing would excuse it, and back only if the gate says so. Unless a resolution has closed the issue, the event follows the record of that night.

## Test

`AllowancesTest.anIssueIsGoneOnlyOnceItsReturnWouldFail`, and `GatePropertiesTest.nothingExcusesAResolvedBugOrOneThatIsSaidToBeGone`.

## Cost

The event comes later, and not for a muted issue. That return still passes: no rule can tell it from chance.
