# select sent a log's control codes to the terminal

## Who found it

An independent test of the commands.

## How it showed

A string with escape codes set the title and erased the screen.

## Cause

Rows were only quoted for CSV.

## Fix

`select` and `export` replace control characters if their output is a terminal. A file or a pipe gets the text unchanged.

## Test

`python/tests/test_terminal.py`.

## Cost

`select | head` shows the codes, as `cat` would.
