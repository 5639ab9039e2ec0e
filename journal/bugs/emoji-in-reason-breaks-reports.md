# Half an emoji made a report unreadable

## How it showed

A value with an emoji as its 80th character, or a log with `"\ud800"`, made the stored report, its digests and the issues answer 500, and
could keep the job from ending.

## Cause

`Reason.shorten` split the character. `JsonReader.raw` read the half back unescaped, and Jackson refuses to write that as UTF-8.

## Fix

`Json.Raw` and `Json.quote` escape a lone half, which also mends stored reports. All texts are cut by `Surrogates.shorten`. `DigestBuilder`
leaves a run ungrouped whatever its report throws; the run's statuses come from the catalog, so it still fails.

## Test

`AnyTextTest`, and `UnreadableReportTest` for the digest.

## Cost

One more pass over raw JSON (not measured). A reason that would have split a character is one char shorter.

## Review

Emoji and lone halves at ten places around the 80th, in values, keys, labels, ids, fields and descriptions, gave valid text, JSON with proofs, HTML
and JUnit XML from `check`, and `verify` confirmed the report. This was not repeated on a cluster.
