# A put that failed under the status 200 counted as stored

## Who found it

An independent test of 3.0 on real processes.

## How it showed

On a mock, 6 of 6 acknowledged runs had no logs.

## Cause

The SDK takes any 200 to a put for success.

## Fix

A put without an ETag, or with a body and an ETag that is not its MD5, is read back. A delete that gets no 204 is looked up.
The first fix refused such puts outright, and a review found that this stopped stores which send no ETag.

## Test

`ServiceQuirksTest.theStatus200AloneConfirmsNothing`. The mock of that class sends no ETag for a put.

## Cost

One get for each such answer.
