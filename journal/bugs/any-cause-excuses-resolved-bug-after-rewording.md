# A mute of any cause excused a resolved bug in a new wording

## Who found it

An independent test of the gate.

## How it showed

After the question was reworded and muted again, the resolved issue's return passed.

## Cause

A resolution marked only the records that the line had at the time.

## Fix

It holds for the fingerprint: in every wording, before the line has had it, and beyond checkpoints. The rate of such a mute leaves out what has ended.

## Test

`ResolutionsTest.itHoldsInEveryWordingAndBeforeTheLineHasHadTheBug`.

## Cost

A gate reads all of its line's resolutions.
