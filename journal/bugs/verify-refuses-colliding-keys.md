# `verify` refused a run whose keys had one hash

## How it showed

"Longest collision chain in symbol table", of a true report.

## Cause

Jackson keeps field names in a table with a limit, and a map's keys are field names.

## Fix

That table is switched off.

## Test

`VerifyCommandTest.keysWithOneHashAreRead`.

## Cost

`verify` reads logs with Jackson's parser of characters; not measured.
