package io.cutcheck.generate.sharded;

/** The role of each node. The replicas come first, shard by shard; the rest are coordinators. */
record ShardLayout(int nodes) {
  int shards() {
    return Math.max(2, nodes / 4);
  }

  int replicasPerShard() {
    return Math.min(3, (nodes - 1) / shards());
  }

  int replicas() {
    return shards() * replicasPerShard();
  }

  int replica(int shard, int index) {
    return shard * replicasPerShard() + index % replicasPerShard();
  }

  int shardOf(int replica) {
    return replica / replicasPerShard();
  }
}
