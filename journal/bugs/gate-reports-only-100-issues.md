# Only 100 of a night's issues were reported

## Who found it

An independent test of the gate.

## How it showed

Of 130 new ones, standard error, the digest and the hook had 100.

## Cause

The digest's list was cut, and all three are made from it.

## Fix

It is whole, and so is that of `cutcheck issues`. The page's list of all nights says how many it leaves out.

## Test

`WholeAnswersTest.everyIssueIsNamedAndCounted`, which fails on 3.0.

## Cost

A larger digest. A night's 2,048 fingerprints bound it.
