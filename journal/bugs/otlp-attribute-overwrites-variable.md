# An attribute overwrote the importer's own variable

## How it showed

A span attribute named `service` or `errors` turned a `held` into a silent `never_held`.

## Cause

Attributes and the importer's variables shared one set of names.

## Fix

`AttributeNames` gives a clashing attribute the name `attribute.KEY`, or a longer one if that is taken, with a warning.

## Test

`OtlpImporterTest.anAttributeLeavesTheImportersOwnVariablesAlone`.

## Cost

A query that meant such an attribute needs the new name.

## Review

Strings under all of the importer's names at once, and under `attribute.service`, on spans and on span events, left its variables alone.
