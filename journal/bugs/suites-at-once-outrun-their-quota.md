# Suites that came together passed their quota, and could fill a small server for good

Status: fixed. HANG: uploads were refused until the server had more heap. Nothing was lost, and no answer was wrong.

## How it showed

A tester of [the suites' quota](larger-node-stores-too-many-suites.md) found it with a real server of 128 MiB and a node of 1 GiB. Of 32 large suites that were sent at once, 29 to 32 were stored where nine fit.

## Cause

The sum was checked, and then the text was stored, with nothing between the two. All calls under way saw the same sum.

## Fix

The transaction that stores a text also raises the version of the znode `/suites`, as it was read before the sum. A call that loses counts again, for as long as others get their texts stored. This holds across nodes.

## Test

`SmallCatalogTest.suitesThatComeTogetherKeepToTheQuota`, which fails without the fix. `suitesThatComeTogetherAndFitAreAllStored` shows that none is refused for contention alone. The tester's case now stores nine.

## Cost

New texts that come together are stored one after the other, and each may be sent to ZooKeeper once for every other. The znode's data stays empty. Nodes of older versions take no turn.

## Review

Run with a real server of 128 MiB. The first case now stores 9 of 32, and uploads go on. With two large nodes, 48 at once, 8 were stored beside 101 small ones. Of 32 calls with one name and text, one got 201 and the others 200.
100 small suites at once were all stored, but took 6 s where they had taken 1.4, and 27 s on an overloaded machine. The quota's test fails without the fix, and no older test was changed. Mixed versions were not tried.
