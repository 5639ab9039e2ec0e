# `submit --wait` missed the reports of runs that had passed and expired

## Who found it

An independent test of the operator's settings, on a real node.

## How it showed

With `--retention-passed 20s`, one long search and 40 runs that passed at once, `submit` exited 4 with "there is no run" for nine of them.

## Cause

Reports were fetched only a little ahead of the run that was waited for.

## Fix

While its reader is held up, `ReportFetcher` fetches the reports that have ended every 5 s, and keeps them in a temporary file. With `--proofs` it fetches each one's proofs then.

## Test

`ReportFetcherTest`.

## Cost

A temporary file with those reports, and a call every 5 s while `submit` waits. If proofs take longer to compute than runs are kept, `submit` still exits with 4.
