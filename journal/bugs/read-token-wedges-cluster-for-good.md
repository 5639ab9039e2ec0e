# Ninety legal queries took a cluster down for good

## How it showed

After about 90 ad-hoc queries of 64 KiB of emoji, every node's ZooKeeper connection broke again and again. Neither a deletion nor a restart helped.

## Cause

`CheckTable.of` read 100 records in one request, and an answer over 16 MiB closes the connection. A character of four bytes was stored as twelve.
The run's quota counted characters, and was read before the transaction, so nodes passed it together.

## Fix

- `ZooKeeperTree` puts at most one record into each request (`RequestSizes.reads`), and has up to 100 requests under way. No stored data can then make an answer
  too large, so a wedged catalog is read, and its run deleted, as it is.
- It refuses, unsent, a transaction that the servers would not take.
- `CatalogJson` writes UTF-8. The quotas count the stored bytes. A long query, or any near a limit, commits only if the version of `/asked` has not moved since before it counted.
- A run's tags may take 128 KiB. A run that has more already keeps them.

ZooKeeper can't list children by the page, so a listing of names still grows with their number: to 30 MB for a queue of 100,000 jobs with the longest names. Servers don't limit
an answer, and the client now takes 128 MiB.

## Test

`ZooKeeperLimitsTest`, against a real server. By hand: ten nodes of the earlier version were wedged with 97 queries, and restarted as this one.
All were ready within 36 s, and the run was described, backed up and deleted with no broken connection.

## Cost

Reading many records takes a request for each, not one for 200; not measured. Two records are no longer read at one instant. Long queries are added one at a time in the whole cluster.
A run takes 32 queries of 64 KiB, whatever their characters. Earlier versions read the records as before, but don't take turns, so the quota is exact only once all nodes are upgraded.
A query whose escapes outgrow its size class has a second entry under `/asked`, which an earlier version leaves behind if it deletes the run. An entry that was left behind no longer blocks its query.

## Review

Every caller of `readAll` and `commitTogether` was read. Fences still come before records, and each mark and record that is read is a condition of the transaction that follows.
A batch's counts still come in one request. Each caller reads again after a partial failure. 500 queries of 62 KB on 20 runs left three nodes ready.

Three nodes with 256 MB got 50 s of pins of a run with 100 KB of tags, and of queries of 60 KB made of emoji, backslashes, quotes and control characters, while one was paused for 9 s at a time.
160 queries and 149 pins went through, and the others got 503. No heap was exhausted, all nodes were ready, and a run was described, backed up and deleted.
