# A suite's issues count only one version for each run of a night

## How it showed

A batch of one run was checked against a suite, and then against a draft of it with another question. Both failed, and both `submit`s exited with 1.
`cutcheck issues` listed only the first question's failure.

## Cause

`BatchHistory.count` took each run by the first of [the night's versions](new-failure-backdated-by-shared-run.md) that it was checked against, and left it out of the others.

## Fix

`NightVersions` joins the failures of all versions, run by run. A run counts once, and so does a fingerprint in it. The list of issues has every version's failures, also of a version that was asked of one run.

Where two versions of a run have a question of one name, a digest takes only the preferred one's verdict for an earlier night. Otherwise a draft with a lower cap would make the first real failure old.
For the same reason, a question's first failure is alarming even if a stored issue has its fingerprint, unless that is muted. An issue is not gone while some run was not asked its question.

## Test

`BatchGateTest.aRunThatWasCheckedAgainstSeveralVersionsHasTheIssuesOfAllAndCountsOnce` and `aDraftsWordingOfAQuestionHasIssuesButDoesNotMakeItsFirstRealFailureOld`;
`IssueTrackerTest.aQuestionsFirstFailureIsAlarmingThoughAStoredIssueHasItsFingerprint`.

## Cost

`GET …/issues` lists the checks of every run of every night, and a night with several versions is read once for each. That was not timed.
A failure that a draft had may be ongoing in the list, and still new in a digest.

## Review

The case was run again on three real nodes: `cutcheck issues` named both questions' failures, in one run. `NightVersions` and `BatchHistory` were read. Nothing was found.
If the list takes only the preferred wording, `aDraftsWordingOfAQuestion…` fails. The other two tests were not tried without their fixes.
