# A run that was packed as `seed-3.gz` was left out of its batch

## Who found it

An independent test of the command line.

## How it showed

`submit 'night/*' --strict --fail-on-new` exited 0 without the failing run. So it did for a v7 tar with no suffix.

## Cause

Among runs, a file counted by its suffix, or by the magic of a plain tar.

## Fix

`FileContent` says what any file is by how it begins once it is decompressed: a log, an archive, something packed that can't be opened, something damaged, or no log. Only the last is passed over, in a folder and in a tar of runs alike. `PackedFiles` is gone.

## Test

`FolderOfRunsTest.aCompressedTarIsListedWhateverItsNameButNoCompressedNote` and `soIsOneThatIsCutOffAndATarWithoutMagic`.

## Cost

One more library, XZ for Java. Such a run is rejected, as `seed-3.tar.gz` always was.
