# Nights with `--only` hid a bug's return

## Who found it

An independent test of the gate.

## How it showed

After six whole nights that passed a question, it failed in 40 runs of 40, and the gate passed.

## Cause

A clean night counted only if it had decided every question of the whole issue.

## Fix

Each fingerprint has its own series, in which a night counts if it has decided that question. See [the design](../nights-by-fingerprint.md).

## Test

`RegressionsTest.orThoughTheCleanNightsLeftAnotherQuestionOut`, which fails on 3.0.

## Cost

More false alarms; [the design](../nights-by-fingerprint.md) has the figures for all its changes together.
