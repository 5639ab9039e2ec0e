# A pull request made main's issue `gone` in the list

## Who found it

An independent test of what the release had admitted.

## How it showed

Main's last night still failed 5 runs of 6.

## Cause

The list took every batch for a night.

## Fix

An issue is neither gone nor back while a line's last night that can tell has it.

## Test

`RegressionsTest.onlyItsOwnLineEndsAnIssueInTheList`, which fails on 3.0.

## Cost

An abandoned line keeps its issues ongoing while its batches are listed. The count of runs is still the latest batch's.
