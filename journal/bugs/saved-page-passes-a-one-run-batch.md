# The saved page of a batch with one run hid a missed `sometimes`

## How it showed

A tester of the clients found it, on the real programs. `submit --batch B --wait --html` exited with 1, and its page showed no failure.

## Cause

The page was not told that its runs are a whole batch.

## Fix

It is told, and then opens on the batch.

## Test

`BatchGateTest.theSavedPageOfABatchOfOneRunShowsWhatItHasNotReached`, which reads the page's data. It failed without the fix.

## Cost

None.

## Review

Somebody else ran the first case again, and opened the pages in Chromium. A missed question is shown, and a batch that reaches it still opens on its run. Found: with a run to upload and `--fail-on-new`, the command exited with 1 and the page still showed a pass.

The review's other case was left as it is. With runs on its command line, `submit --fail-on-new --html` saves a page of those runs, as its terminal output is, while the gate judges the whole batch, which may have others.
