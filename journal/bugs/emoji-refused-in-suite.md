# A suite was refused for an emoji in the wrong place

## How it showed

A comment of 3,000 emoji was "not TOML: Illegal control character", and with one more space before them it was sound.

## Cause

The TOML parser refuses a surrogate pair if its buffer ends between the two halves.

## Fix

`Toml` feeds it whole characters.

## Test

`SuiteTest.anEmojiMayStandAnywhere`.

## Cost

A node of an earlier version still can't read such a suite.

## Review

A real node stored twelve suites with thousands of emoji in comments, queries and last lines, at four offsets each. Nothing was found. The code was not read.
