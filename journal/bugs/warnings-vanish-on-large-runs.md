# Warnings vanished once an allowance was used up

## How it showed

A filter that selects nothing, or a wrong glob after a join, earned its warning on a small run and passed `--strict` on a large one.

## Cause

All searches for warnings shared one allowance of 8 terms for each event and message. Once it was gone, each answered "no warning".

## Fix

- Searches through one name's values have an allowance of their own, 32 times as large, and no longer try each part of a filter alone first.
  A list of literals is one term.
- A search that gives up becomes a `Fit.Doubt`: a small query, which `Checker` has the engine decide with the work that any budget allows.
  The engine's joins take about linear time.
- If the engine can't decide it either, or a query has over 16 doubts, the verdict warns that this was not worked out. So no limit ends in
  silence.
- The searches pass the question's safe point, so they can be paused and cancelled.

## Test

`LargeRunWarningsTest`.

## Cost

On full-size healthy runs (512 processes, 2 million events, seed 1) of two payment workloads, no status or warning changed. Their suites
took 8.8 s for 8.4 s, and 21.3 s for 20.4 s (one run each, on a busy machine). Reports of large runs may have warnings that they lacked. The
engine goes by cuts and the search does not, so a large run may be told, truly, that a filter never selects where a small one is not.

## Review

Twelve slips (long and disjunctive filters on messages, events, history and keys, a join, wrong globs, a typo) were asked alone, behind a costly join,
and all in one query, of a run of 48 events and one of 600,000. Both runs got the same warnings; only their order differed.
