# A thinly spread surge passes while an equally thin bug fades

## Who found it

The author of [the fix for commoner ones](fading-bug-hides-spread-surge.md).

## How it showed

A bug with ten fingerprints goes from 10 to 40 runs of 100, on the night when another of its question, with one run in each of 40, is fixed. The gate exits with 0.

## Cause

No fingerprint surges by itself, and their sum falls.

## Fix

Open. None was tried beyond that fix.

## Test

`open-bugs/thin-surge-passes-beside-a-thin-fading-bug`, which is expected to fail.

## Cost

None.
