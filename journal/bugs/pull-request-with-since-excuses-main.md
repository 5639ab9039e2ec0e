# A pull request with `--since` became a night of main

## Who found it

An independent test of what the release had admitted.

## How it showed

With `CUTCHECK_LINE=main`, main's first night with the pull request's bug passed.

## Cause

`--since` left the variable in force.

## Fix

`GateOptions` lets it win over the variable, as `--line` and `--base` do. A node can't tell the variable from the option, so 3.0's client still does this.

## Test

`LinesTest.sinceWinsOverTheVariable`, which fails on 3.0.

## Cost

A nightly job with `--since` must now give `--line`.
