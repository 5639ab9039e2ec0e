/**
 * A simulated sharded store, for queries about keys, history and time. Coordinators move money
 * between shards by two-phase commit, and each shard's replicas take turns at a lease that ends by
 * the clock. As in the payment cluster, the background breaks no invariant, and each short scripted
 * scenario breaks one or nearly does, so the verdicts are known without a search.
 */
package io.cutcheck.generate.sharded;
