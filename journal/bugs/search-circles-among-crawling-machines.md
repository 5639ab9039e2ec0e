# A search went in circles among machines that all crawled

**Who found it.** The upgrade tests, while the host gave the machine two thirds of its cores' time. The fix of [twice-leased-search-loses-its-checkpoint](twice-leased-search-loses-its-checkpoint.md) caused it. It was never released.

**How it showed.** A search of 46 s had not ended after 120. With three nodes and four busy loops on two cores, each node in turn resumed it from the same checkpoint. On 4.0 its first owner kept it.

**Cause,** by reading and from those logs. A slow machine's job is repeated on another. That fix made a lease that asks for helpers count as the furthest, which a newcomer does within seconds. The first owner then let go, with all that it had done since its checkpoint.

**Fix.** A running lease yields to no later one that has had less processor time.

**Test.** `LeaseQueueTest.aSlowMachineKeepsItsSearchUntilTheNextHasWorkedMoreOnIt`.

**Cost.** A slow machine and its successor both work until the successor has caught up. As in 4.0, the other crawling machines still begin the job again and again.
