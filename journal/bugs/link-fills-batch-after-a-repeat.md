# A link filled a short batch once its run had come again from another folder

## Who found it

An independent review of the fixes to batches.

## How it showed

Two of three runs were sent, then a copy of the first from `artifacts/`, and then a link to the first. The gate passed.

## Cause

A member kept only the origin of its latest upload.

## Fix

It keeps each origin that its name has come from with those logs.

## Test

`LackingRunsTest.aLinkIsKnownInEveryFolderThatItsRunHasComeFrom`. Without the fix the gate exits with 0.

## Cost

One more small row for each further origin. A member keeps its first 99 and its latest. A copy under another name, in a folder that the run has never come from, still counts: two seeds may give the same logs.
