# Unchanged code fails the gate more often than its chances say

## Who found it

A review of `MonthsOfNightsTest`, which tried to derive its bounds from the rule.

## How it showed

With three flaky bugs and no change, 51, 59 and 97 of 1,440 gates failed by chance, at 30, 60 and 300 runs. One gate in 1,000 for each fingerprint, and 2 in 100 for its absences, allow 24, 28 and 31.

## Cause

By reading, and from a sample of the alarms: each chance holds for one comparison, and a batch is compared with many windows of nights and in several groups. A false alarm also starts a new spell at a night that was picked for being extreme, so the next comes sooner.

## Fix

[One test](../open-and-closed-bugs.md) against two counts, at a level that is divided among all fingerprints. Muting was no way out, since a mute's chance was also for each fingerprint: in a simulation with 50 of them, a third of unchanged batches went beyond a mute of seven nights, and with 200, three quarters.

## Test

`MonthsOfNightsTest.unchangedCodeFailsByChanceAtMostOnceIn100` and `andSoWith200Fingerprints`.

## Cost

Small rises, and returns of bugs that nobody has resolved, pass more often. That entry has the figures.
