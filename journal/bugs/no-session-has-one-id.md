# All times without a session had the same id

Status: fixed. By reading, WRONG: a check might use another text of a suite, after the catalog is lost or restored.

## How it showed

The tester of [the external ensemble's sessions](replaced-tree-is-believed-for-a-moment.md) suspected it by reading. With real servers, the id was then seen to be 0 in each time between two sessions. No wrong answer was seen, and none was tried for.

## Cause

`SuiteCache` and others keep what they read under the session's id, which they take first. A call that began without a session waited for the next, and kept that one's answer under 0.
A call in a later gap would find it there, though the catalog might be another by then.

## Fix

Without a session, `ZooKeeperTree.session` gives a stand-in that is made from the count of connections, and so does not come again.

## Test

`SessionEndTest.eachTimeWithoutASessionHasAnIdOfItsOwn`, with real servers. It failed without the fix.

## Cost

None. The stand-in is not stored or sent.

## Review

By reading, nothing compares this id with 0, or stores it. The test fails if the stand-in is 0. A real node lost its session four times while it took suites and runs, and all 75 acknowledged runs had the right verdict. The catalog was not replaced meanwhile, so that shows only that sound use works.
