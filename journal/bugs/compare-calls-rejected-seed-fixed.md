# `compare` called a seed fixed whose failing run was rejected

## Who found it

An independent test of the gate.

## How it showed

Another run of that seed passed, and the seed was `fixed`.

## Cause

A rejection has no tags, so it became a seed of its own.

## Fix

It gets the seed of its namesake in either batch. While one has none, no seed is fixed. `export` still has no tags for a rejection, since none are stored.

## Test

`AcrossNightsTest.aRejectedRunKeepsItsSeedOrElseEverySeedFromBeingFixed`, which fails on 3.0.

## Cost

True fixes are listed as undecided beside such a rejection. The command keeps each run's name.
