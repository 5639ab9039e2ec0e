# Deposing a leader could do nothing

**Mended.** It cost only time: the keeper tried again, and the leader's session ran out by itself after 2 s.

**How it showed.** `ZooKeeperSessionTest` failed once, on a crowded machine: the old leader still led.

**Cause.** A keeper takes the leader's session over with a new client, and closes that at once. A client that is closed before its thread has begun to connect never connects.

**Fix.** The keeper waits up to a second for the client to connect, and then closes it. With 50 threads deposing on one core, three times, the old code failed 2,078 of 2,892 times, and the new one in none of 1,670.
The test is unchanged, and catches this only by chance. The audit, the promises' check and all figures for failover are from before this fix.
