# The Python client's wait for a query undid its cancellation

## How it showed

A tester of the clients suspected it by reading, and one of the authors showed it against a stand-in for a node. Somebody cancels a query between two of the client's long polls, and it runs on.

## Cause

`Client.query` waited by posting the query again, and to ask again resumes it.

## Fix

It posts once, and then reads the answer's `Location`, as the Java client does.

## Test

`test_waiting_for_a_query_does_not_resume_it_once_somebody_has_cancelled_it`, which failed without the fix.

## Cost

None.

## Review

Against a real node, the client was paused across the end of its first long poll, and the query was cancelled. It returned `cancelled`, and the query stayed so. With the client from before the fix it ran on. Nothing was found.

A second review put nginx before a real node, under a path. If it rewrote `Location`, a query that outlasted one long poll got 404. The client from before the fix waited.
