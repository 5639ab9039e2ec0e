# A node emptied a user's tmp

## How it showed

`node --data DIR` deleted everything in `DIR/tmp`.

## Cause

`ScratchFolder` took all that it found there for its own leftovers.

## Fix

It removes only the names that a node makes. `DataFolder` refuses a folder in which no node has run, if somebody's files are under a name that a node would overwrite or delete: `probe`, `keeper`, `store/runs` and the like. A `keeper` or `store` that was copied from a node is taken. No new mark is needed, so the folders of older versions are known too.

## Test

`DataFolderTest`.

## Cost

None, but that such a folder is refused.

## Review

Two holes, both mended. Any file `store/catalog-*`, such as a backup, passed for a catalog's mark, and marks of other catalogs get deleted. Now a mark has an id for its name, or is empty
(`LocalReplicasTest.somebodysFileIsNotTakenForACatalogsMark`). And an empty `lock` beside a `tmp`, or any `store/catalog-*`, made a user's folder pass for a node's (`DataFolderTest.anEmptyFileDoesNotMakeAFolderANodes`).
