# unset-name-silences-empty-filter

## Who found it

An independent test of the query language.

## How it showed

With `unset = { down = false }` and no crash in the run, the filter `p.shard == 33 and not p.down` selected nothing, earned no warning, and passed `--strict`.

## Cause

`QueryWarnings` did not judge a filter at all if any part of it read an absent name.

## Fix

Each test of an absent name counts in the filter's favour, at any depth of `and`, `or` and `not`, and the rest is judged as usual.

## Test

`QuietRunsTest.theRestOfAFilterIsJudged`, which fails with the old warnings.

## Cost

None, but for the new warnings.
