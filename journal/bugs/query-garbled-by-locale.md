# A locale that is not installed garbled queries

## How it showed

With `LANG=en_US.UTF-8` on a machine without that locale, `p.zone == "Zürich"` was `never_held` where it held.

## Cause

The JVM decodes arguments in the character set that is in effect. The launcher went by the locale's name, and the program never looked.

## Fix

- The launcher asks `locale charmap`, and switches to a UTF-8 locale unless that says UTF-8 without a complaint.
- `ArgumentEncoding` refuses an argument that is not valid UTF-8, and any but ASCII if the JVM does not read UTF-8, as may be without the
  launcher.
- `Main` sets the root locale, so that a language's digits and capitals get into no report.
- The pytest plug-in passes parameters as UTF-8. The JUnit one can't, and refuses what its JVM would garble.

## Test

`scripts/test-launcher`, `CheckProcessTest`, and `test_a_parameter_means_the_same_in_any_locale` in `python/tests/test_locale.py`.

## Cost

One more small process at each start. Arguments and paths in Latin-1 are refused, and a real U+FFFD must be written as an escape.

## Review

A query and a path with `ü` gave `held` under seven more settings: missing Turkish, Latin-1 and partial locales, `LC_CTYPE=UTF-8`, POSIX, a false
`LOCPATH`, and Java's own properties for encoding and language. An argument in Latin-1 was refused.

With the launcher going by the locale's name again, `scripts/test-launcher` failed at "and if the locale in LANG is not installed".
