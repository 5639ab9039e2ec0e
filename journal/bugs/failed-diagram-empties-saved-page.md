# A diagram that could not be drawn left the saved page empty

## Who found it

A review of the source left it as a lead.

## How it showed

In memory: `SavedPage.html` threw if a run's logs had been deleted, damaged or shortened since their check. So no page was written, nor the JUnit results after it.

## Cause

Drawing reads the logs again, and had no guard.

## Fix

That run goes without diagrams, and the page says why.

## Test

`SavedPageTest.logsThatHaveChangedCostOnlyTheirOwnDiagrams`, whose three cases failed before.

## Cost

A bug in drawing no longer shows its stack trace. Logs that have changed and still fit the witness are drawn as they are now.
