# A copy of a run fills a short batch

This bug is open.

## Who found it

An independent test of what 4.0 had admitted.

## How it showed

A batch of three had two runs and a copy of one, from another folder and under another name. It passed.

## Cause

Runs are one only if their real paths are, or if they lie side by side under like names.

## Why it is not fixed

Take a harness whose third seed gives the same logs as its first, and one that makes two runs and copies the first to the third one's folder. The files and paths are the same, so no rule can pass the one and call the other short.
The first is ordinary: a small model or a quiet seed gives it. Only a statement that all runs differ could tell them apart, and that would be a new option.

## Test

`open-bugs/copy-of-a-run-fills-a-short-batch` is expected to fail.
