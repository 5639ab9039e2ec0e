# A leader whose puts hung stalled all uploads

**Found by** an independent test of known issues.

**How it showed.** While the leader's puts got no answer and its reads did, uploads at healthy nodes waited 31 s.

**Cause.** The probe by which keepers compare their pace only reads the bucket.

**Fix.** Once a block has been unconfirmed for 2 s and is not in the bucket, the other keepers are asked to put that very block. If one can while the leader's own put still hangs, the leader steps down.

**Test.** `SlowLeaderTest.aLeaderWhosePutsHangGivesWayUnlessEverybodysDo`.

**Cost.** While the bucket is that slow for all, such a block is put by three keepers. A put that lands, and whose answer alone is lost, still holds the leader up until it times out:
asking the others then unseated leaders where all answers were late, which `LeaderDutiesTest.aBucketThatAnswersAllPutsLateUnseatsNoLeader` showed.
