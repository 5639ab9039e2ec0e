# source-bucket-is-believed

## How it showed

With a service that gave wrong answers, a run was fetched from a `--source-bucket` with other bytes, or without one of its logs, and a night without one of its runs. By reading, a body that trickled was waited for without end.

## Cause

Nobody has recorded a hash of such objects, and a socket's timeout starts anew with each byte.

## Fix

An object must have the MD5 that its listing gives as the ETag. If that is no MD5, it is read twice. Each folder is listed twice. `SteadyStream` fails a body that falls 30 s behind 32 KiB a second, and an answer's head or a listing's page has 60 s.

## Test

`WrongSourceTest`.

## Cost

One more listing for each run and each night, and twice the download of an object that was put in parts or is encrypted by KMS; not measured. A service whose ETags look like an MD5, and are none, is refused.

## Review

Read, and not attacked. `aBodyThatOnlyTricklesFails` was seen to fail without the deadline. It tests the stream alone, and not that downloads use it.
