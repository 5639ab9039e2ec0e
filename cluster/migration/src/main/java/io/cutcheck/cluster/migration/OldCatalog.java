package io.cutcheck.cluster.migration;

import com.fasterxml.jackson.databind.JsonNode;
import io.cutcheck.cluster.catalog.batch.BatchTable;
import io.cutcheck.cluster.catalog.cluster.Terms;
import io.cutcheck.cluster.migration.OldRecords.AnnotationCopy;
import io.cutcheck.cluster.migration.OldRecords.Roster;
import io.cutcheck.cluster.migration.OldRecords.Run;
import io.cutcheck.cluster.migration.OldRecords.Tombstone;
import io.cutcheck.cluster.migration.OldTree.Znode;
import java.net.URLDecoder;
import java.nio.charset.StandardCharsets;
import java.time.Instant;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Stream;

/**
 * Where the old versions kept each record.
 *
 * <pre>
 * /runs/SHARD/RUN/CHECK         a check is a suite's version, +QUERY or ~CHECKPOINT
 * /annotations/SHARD/RUN        /deleted/SHARD/KEY         /batch-deletions/BATCH
 * /batches/BATCH/SHARD/RUN      /batches/BATCH/rejected/RUN
 * /suites/VERSION               /bindings/BATCH,SUITE      /issues/SUITE,ID[.mute|.merge]
 * </pre>
 */
record OldCatalog(OldTree tree) {
  /** Among a batch's rejections: the statuses that its expired runs had. */
  static final String EXPIRED_RUNS = BatchTable.EXPIRED_RUNS;

  private static final int RUN_SHARDS = 256;
  private static final int BATCH_SHARDS = 16;

  /** The clocks of a pinned run's record, and of one whose deletion is decided. */
  private static final long NEVER_OLD = Long.MAX_VALUE;

  private static final long DOOMED = Long.MIN_VALUE;

  /** The nodes of older versions that have a session. */
  List<String> members() {
    return tree.names("/members").stream()
        .map(name -> URLDecoder.decode(name.split(",")[0], StandardCharsets.UTF_8))
        .distinct()
        .toList();
  }

  /** The lost catalogs from whose files this one was rebuilt. */
  List<String> predecessors() {
    return tree.names("/predecessors");
  }

  /** Where the files are. Version 1.0 does not say. */
  String location() {
    return tree.read("/store", String.class).orElse(Terms.DISKS);
  }

  long clock() {
    return tree.read("/clock", Long.class)
        .orElseThrow(() -> UpgradeRefused.unsound("it has no clock"));
  }

  Roster roster() {
    return tree.read("/roster", Roster.class).orElse(new Roster(Map.of(), null, Map.of()));
  }

  /** A missing znode reads as an object without keys. */
  JsonNode json(String path) {
    return tree.read(path, JsonNode.class)
        .orElseGet(() -> OldJson.parse(new byte[] {'{', '}'}, JsonNode.class, path));
  }

  /** The values of {@code copies} or {@code retentionMillis} that nodes have promised. */
  Stream<Long> promised(String setting) {
    return json("/terms").path(setting).valueStream().map(it -> it.path("value").asLong());
  }

  /** Lazily, a shard at a time. */
  Stream<String> runNames() {
    return tree.paths("/runs").flatMap(shard -> tree.names(shard).stream());
  }

  static String runPath(String run) {
    return sharded("/runs", RUN_SHARDS, run);
  }

  Optional<Run> run(String name) {
    return tree.read(runPath(name), Run.class)
        .filter(run -> run.clock() != DOOMED)
        .map(run -> run.annotations() == null || run.clock() == NEVER_OLD ? whole(name, run) : run);
  }

  private Run whole(String name, Run run) {
    return tree.read(sharded("/annotations", RUN_SHARDS, name), AnnotationCopy.class)
        .filter(copy -> copy.nonce() == run.nonce())
        .map(it -> run.with(it.annotations(), run.clock() == NEVER_OLD ? it.clock() : run.clock()))
        .orElse(run);
  }

  Tombstone tombstone(String key) {
    return tree.read(sharded("/deleted", RUN_SHARDS, key), Tombstone.class)
        .orElse(new Tombstone(List.of(), List.of()));
  }

  Optional<Znode> batch(String name) {
    return tree.read("/batches/" + name);
  }

  /** A rebuild has written it, or else it is the znode's own. */
  static Instant startOf(Znode batch) {
    return batch.data().length > 0
        ? Instant.parse(batch.as(String.class))
        : Instant.ofEpochMilli(batch.stat().getCtime());
  }

  /**
   * Whether a run may have expired from the batch without a trace. Only 2.1, which made {@code
   * /terms}, kept one. A znode counts the changes of its children, so it shows that one has gone,
   * though not whether a client deleted it.
   *
   * @param noExpiryAfter a transaction. No run that was uploaded later has expired
   */
  boolean mayHaveLostRuns(String batch, long noExpiryAfter) {
    long made = batch(batch).orElseThrow().stat().getCzxid();
    return made < noExpiryAfter
        && tree.read("/terms").filter(terms -> terms.stat().getCzxid() < made).isEmpty()
        && tree.children("/batches/" + batch)
            .filter(shard -> !shard.path().equals(rejectedPath(batch)))
            .anyMatch(shard -> shard.stat().getCversion() > shard.stat().getNumChildren());
  }

  Optional<Znode> member(String batch, String run) {
    return tree.read(sharded("/batches/" + batch, BATCH_SHARDS, run));
  }

  static String rejectedPath(String batch) {
    return "/batches/" + batch + "/rejected";
  }

  private static String sharded(String parent, int shards, String name) {
    byte shard = (byte) Math.floorMod(name.hashCode(), shards);
    return parent + "/" + HexFormat.of().toHexDigits(shard) + "/" + name;
  }
}
