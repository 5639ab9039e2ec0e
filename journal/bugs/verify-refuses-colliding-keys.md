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

## Review

1,024 names that collide in Jackson, and as many that collide in `String.hashCode`, were used as variables, keys of a map, fields, keys in `meta`, and processes, and so in a witness and a schedule; the first set also in a manifest.
So were `meta` 100,000 deep, a number of 20,000 digits, a key of 200,000 characters, an empty one and half a surrogate pair. `verify` confirmed every report.
