# A small node refused a stored run for a second batch

**Found by** an independent test of machines of different sizes.

**How it showed.** A node that had taken a large run answered 503 for ever when the same run came for another batch.

**Cause.** The batch needs the run's digest, which was computed only on the node that took the call.

**Fix.** A node that has too little memory asks one that has enough.

**Test.** `SmallNodeTest`, which sends its large run to a second batch through the small node.

**Cost.** A larger node of 4.0 does not know the call, so the 503 stays until that is upgraded. A repeat with *other files beside the logs* must be read where it arrives, and still gets 503 with the name of a larger node.
