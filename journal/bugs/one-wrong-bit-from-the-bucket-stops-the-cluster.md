# One wrong bit from the bucket stopped the cluster

**Who found it.** An independent test of the core, under load with random faults of the bucket.

**How it showed.** After one flipped bit in one answer, every call got 503, "a rebuild has taken over this cluster's bucket", until an operator ran `cluster rebuild`. Nothing was lost.

**Cause.** A generation's mark is 16 bare bytes. The leader took one reading of another mark for proof of a rebuild, and recorded that in ZooKeeper for good. Blocks and pointers have checksums.

**Fix.** Such a mark counts only if a second reading, half a second later, gives the same 16 bytes. Otherwise the block fails, and is tried again. A checksum would have changed a format that 4.0's nodes read during an upgrade.

**Test.** `BucketArchiveTest.norDoesOneWrongAnswerForAMark`.

**Cost.** A cluster whose bucket a rebuild has really taken over says so half a second later. It confirms nothing meanwhile. An answer that is wrong in the same way twice still stops it.
