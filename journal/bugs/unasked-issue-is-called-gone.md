# An issue was called gone though its question was not asked

## How it showed

A tester of the clients found it, on a real node. After `submit --only` with another question, a bug that was in every night's logs was `gone`.

## Cause

Only questions that the night had asked could be open.

## Fix

One that it has not asked is open too.

## Test

`BatchGateTest.anIssueWhoseQuestionWasNotAskedIsNotGone`. It failed without the fix.

## Cost

The issue of a question that an edit has removed stays `ongoing`, with no runs and no alarm, until its nights expire.

## Review

Somebody else ran the first case once more on the real programs, and it no longer shows. No other case was tried then.

A second review ran the first case and read the change. Nothing was found.
