# A gateway's page confirmed a put, or stopped the cluster

## Who found it

A review of the source.

## How it showed

With a mock of a bucket. A put that was answered by 200, a page's ETag and no sign of a body counted as stored. A page in answer to one get of a missing object was taken for another cluster's, which stops this one until a rebuild.

## Cause

The put guessed from two headers whether the answer had a body. `BucketWriter` asked only whether an object exists.

## Fix

A put is read back unless its ETag is the MD5, or an empty answer says that the object was encrypted. Only a well-formed mark, pointer or block stops the cluster. Other bytes give 503 for as long as they come.

## Test

`ServiceQuirksTest.theStatus200AloneConfirmsNothing` and `BucketArchiveTest.aGatewaysPageInPlaceOfAMissingObjectShowsNoOtherHistory`, which failed before.

## Cost

One get for each put, on a service whose plain objects have other ETags.
