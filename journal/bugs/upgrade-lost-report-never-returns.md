# An earlier engine's lost report never came back if a status would change

## How it showed

1.0 left a question `incomplete` that this version decides. Once the report's files were lost, it was 503 for good, with an alarm.

## Cause

`VerdictPublisher` compared the new report with the catalog's letters whatever engine wrote them. A report that two engines worked on kept the
first one's name, and an unfinished one was shown under the reader's, so a later comparison could be a false alarm.

## Fix

A check's record names the `engine` that gave all its final verdicts. Older nodes drop that field, and then it is taken for another's.
Of another engine's letters, only a contradiction between two decided verdicts is an alarm (`RecordedVerdicts`). Otherwise the recorded status is published,
with a note under `restored`; a decided one is "not confirmed". A warning that is no longer given leaves one in its place, so `--strict` still fails.

A `held` or a peak that this engine can't decide, [even with a larger budget](lost-witness-is-not-found-again.md), has no witness, and none is made up. That one verdict is shown as `failed`, with an error that says
what it was. Summaries keep its status, and the other verdicts come back.

A report that two engines worked on names both, as in `1.0+2.1`. A peak that comes back with another value is an alarm, which it was not.

## Test

`VerdictPublisherTest`, from `anEarlierEnginesLostReportComesBackWithItsStatuses` to `aReportThatTwoEnginesWorkedOnNamesBoth`.

## Cost

15 bytes in a check's record, and the key `restored`. An earlier engine's witness is replaced by this one's. Until the last node is upgraded,
an old one that gets such a job still raises the alarm.

## Review

Three nodes of 1.0, and of 54240ace, decided suites with every final status, and three ad-hoc queries. After the upgrade every copy of every report was removed, those of 1.0 twice.
All came back with their statuses and peaks, the batch's summary was the same, and there was no alarm. A peak needed [a larger budget](lost-witness-is-not-found-again.md) for that.
One `held` of 1.0 came back with a true warning that 1.0 does not give, so `--strict` can fail where it passed. A bucket and a half-finished report were not tried.
