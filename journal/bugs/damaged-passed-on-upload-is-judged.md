# A flipped bit in a passed-on upload gave a wrong `never_held`

## Who found it

An independent test of 3.0 on real processes.

## How it showed

11 of 32 runs with two leases passed, while one disk flipped a bit in its scratch files.

## Cause

A scratch file's path was public, and each reader had to remember to check the hash. The writer's own copy counted unread.

## Fix

`ScratchFile.read` alone hands out the path, and checks the file afterwards, on success and on failure. A copy is read back after its sync. A failed sync is remembered for all names of the file.

## Test

`DamagedUploadTest.logsThatStayValidAreNotJudged`, and `OneDiskTest.aFileThatHasChangedSinceItWasHashedIsNotKept`.

## Cost

The validating node hashes an upload up to three times more, and each other replica once more. This has not been timed. A disk that gives wrong bytes to one read and right ones to the next is not caught.
