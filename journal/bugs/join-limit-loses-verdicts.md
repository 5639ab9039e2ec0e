# The limit on a join's columns lost verdicts

## How it showed

On 480,000 events that each set 24 variables, questions whether two states agree in 18 or 24 of them were `incomplete`. 54240ace decides each as `never_held`, confirmed in full, within 6 s.
No verdict was wrong.

## Cause

[The new limit](many-aggregates-fill-heap.md) went by the run's states alone, so a join could not even read all the variables of a run whose events set many. No budget raises it.

## Fix

It is 16 Mi changes of value, 16 more for each state, and four for each assignment in the run.

## Test

`WideJoinTest`.

## Cost

A join may take more heap before it gives up. One that computes more than that still ends, where 54240ace went on as far as its heap did.

## Review

`cutcheck check` was run on 100,000 events that each set 40 variables, with and without a planted match, on plain and computed columns. All four verdicts were right, and those of 54240ace. Runs of the first case's size were not tried.
