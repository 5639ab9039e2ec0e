# included-question-inherits-skew

## Who found it

An independent test of the fixes to the shipped suites.

## How it showed

With `skew = 10` in the including file, an included race check and `tpc_commit_waits_for_votes` passed `--strict` on runs that break them.

## Cause

The fix of [skew-beside-include-is-ignored](skew-beside-include-is-ignored.md) handed the bound down. A bound adds order, so it weakens `not before(…)` and any plain `possibly`.

## Fix

`skew` and `unset` apply to their own file only, as before. Where the missing bound could give a pass, the suite is refused.

## Test

`IncludesTest.aFileWithoutQuestionsHandsNoSettingDown` and `aSkewThatMayBeMeantForAnIncludedQuestionIsRefused`. They replace the two tests that demanded inheritance.

## Cost

Any use of `before` counts, so a suite is also refused where the bound could only have weakened the question. The script that showed the bug wants exit 1 for two such suites, which exit 2.
