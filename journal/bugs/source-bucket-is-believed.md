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

It was then attacked through the real client, by a service that gives the same wrong answer every time, as a cache does. An object with an MD5 for its ETag was safe. One that was put in parts, or has no ETag, was taken when it was cut short or empty,
and the former also in an older version. And a tar that was listed, and then not found, counted as absent. Now an object that no MD5 vouches for must have the size and the ETag that were listed, and a listed one must be there
(two more cases of `WrongSourceTest`). Other bytes of the same size, under the listed ETag of an upload in parts, pass if they come twice: nothing is known of such an object that could tell.
