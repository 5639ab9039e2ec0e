# One last line gave every ShiViz event its successor's text

## Who found it

An independent test of the clients and connectors.

## How it showed

A file in ShiViz's layout that ended with `done` passed.

## Cause

The first of two layouts that fit alike was taken.

## Fix

Such a file is refused, with both patterns.

## Test

`ShiVizFilesTest.aFileThatTwoLayoutsReadAlikeWellIsRefused`. An older assertion expected the guess.

## Cost

A GoVector file with a banner needs `--pattern`.
