# The page showed other answers than the gate

## Who found it

An independent test of the page, in Chromium.

## How it showed

- A pull request's red issue led to a green "gone", and a night's new one to "ongoing, in no run".
- An open bug that a small pull request lacked was a green "gone".
- A token with a prefix saw the tags of runs that it may not read. A reader was offered a Cancel that got 403.
- A clean shard's saved page did not say that its batch had a rejected run, and its links to issues and nights led nowhere.
- The cluster's view had no workers, and more runs short of copies than runs.
- A rejected run was "not stored", a later mute did not show, and a narrow screen lost the results.

## Cause

An issue's page always went by the suite's latest batch. Tags are counted over all runs, and were hidden only beside a name. The catalog's own copies count as a run. The rest were slips.

## Fix

A link from a batch names that batch, and the issue is shown from its digest. The list never calls gone what only pull requests have. A digest has no tags for a token that may not read all its runs. The others are mended in place.

## Test

`IssueBrowserTest`, and `GateBrowserTest.aSavedPageHasNoOtherNight`.

## Cost

Such a token loses the tags of its own runs in that digest too. A hook with a prefix still gets the batch's commonest tags.
