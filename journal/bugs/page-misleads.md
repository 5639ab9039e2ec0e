# Nine views of the page misled

## Who found it

A trial of 3.1 in Chromium.

## How it showed

| view | showed | now |
| --- | --- | --- |
| a shard's saved page | the batch's name, all green | "2 of its 4 runs", with the whole batch's counts |
| a night after a reader's `--since` | red for everybody | its standing |
| the home page after pull requests | a plot that ended at zero, and then no night at all | plots and counts by line, and pull requests in a table of their own |
| "Ask the batch" | "the gate exits with 1", and a red tab on a run that passed | no part of the standing |
| four declared runs, one rejected | also "1 unchecked" and "short" | rejected, once |
| "Open a run by name" in a batch | another night's run | this batch's |
| a short batch | a full green bar | an empty part for the missing runs |
| `--base mian` | old issues as new | that the line has no night |
| an issue's hidden run | its tags, and a link to a 403 | neither |

## Cause

Most came from judging at reading time, or from treating the latest 14 batches as one series.

## Fix

See the table, and [recorded answers](../recorded-answers.md).

## Test

`StandingBrowserTest` has a case for each.

## Cost

The home page counts up to 14 batches for each of six lines, and as many pull requests and others.
