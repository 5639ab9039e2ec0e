package io.cutcheck.previous.catalog;

import java.util.HexFormat;
import java.util.List;
import java.util.Optional;
import java.util.regex.Pattern;
import java.util.stream.IntStream;

/**
 * The znode path of each record. Children are spread over shards, so that no listing grows large.
 */
final class CatalogPaths {
  static final String SUITES = "/suites";
  static final String BINDINGS = "/bindings";
  static final String RUNS = "/runs";
  static final String FILED = "/filed";
  static final String ASKED = "/asked";
  static final String CHECKPOINTS = "/checkpoints";
  static final String JOBS = "/jobs";
  static final String BATCHES = "/batches";
  static final String ALARMS = "/alarms";
  static final String CLOCK = "/clock";
  static final String BARRIER = "/barrier";
  static final String ID = "/id";
  static final String ERA = "/era";
  static final String DRAINING = "/draining";
  static final String TERMS = "/terms";
  static final String LIMITS = "/limits";
  static final String FULL = "/full";
  static final String ROOM = "/room";
  static final String ROSTER = "/roster";
  static final String MISSING = "/missing";
  static final String GAVE_WAY = "/gave-way";
  static final String MISSED_STARTS = "/missed-starts";
  static final String OLDER_VERSIONS = "/older-versions";
  static final String OLDER_HOLDERS = "/older-holders";
  static final String ABSENCES = "/absences";
  static final String STORE = "/store";
  static final String BUCKET_MARK = "/bucket-mark";
  static final String BUCKET_COUNT = "/bucket-count";
  static final String INTERIM_COUNT = "/bucket-interim-count";
  static final String TOMBSTONES = "/deleted";
  static final String ANNOTATIONS = "/annotations";
  static final String MARKS = "/marks";
  static final String DOOMED = "/doomed";
  static final String DELETING = "/deleting";
  static final String BATCH_DELETIONS = "/batch-deletions";
  static final String ISSUES = "/issues";
  static final String PREDECESSORS = "/predecessors";

  private static final int RUN_SHARDS = 256;
  private static final int BATCH_SHARDS = 16;

  private static final Pattern INDEX =
      Pattern.compile(
          "(%s|%s|%s)/[^/]+|%s(/.+)?|%s/[^/]+/[^/]+".formatted(RUNS, FILED, JOBS, ASKED, BATCHES));

  private CatalogPaths() {}

  /** Whether the znode has no data: it is read for its version, or to count its children. */
  static boolean isIndex(String path) {
    return FULL.equals(path) || INDEX.matcher(path).matches();
  }

  static List<String> runShards() {
    return shards(RUNS, RUN_SHARDS);
  }

  static String shardOf(String run) {
    return shard(RUNS, Math.floorMod(run.hashCode(), RUN_SHARDS));
  }

  static List<String> filedShards() {
    return shards(FILED, RUN_SHARDS);
  }

  static String filed(String run) {
    return shard(FILED, Math.floorMod(run.hashCode(), RUN_SHARDS));
  }

  static List<String> tombstoneShards() {
    return shards(TOMBSTONES, RUN_SHARDS);
  }

  static String tombstone(String run) {
    return shard(TOMBSTONES, Math.floorMod(run.hashCode(), RUN_SHARDS)) + "/" + run;
  }

  static List<String> annotationShards() {
    return shards(ANNOTATIONS, RUN_SHARDS);
  }

  static String annotations(String run) {
    return shard(ANNOTATIONS, Math.floorMod(run.hashCode(), RUN_SHARDS)) + "/" + run;
  }

  static String run(String run) {
    return shardOf(run) + "/" + run;
  }

  /** The run whose record has this path. */
  static Optional<String> runAt(String path) {
    String name = path.substring(path.lastIndexOf('/') + 1);
    return path.equals(run(name)) ? Optional.of(name) : Optional.empty();
  }

  static String doomed(String run) {
    return DOOMED + "/" + run;
  }

  static String deleting(String key) {
    return DELETING + "/" + key;
  }

  static List<String> markShards() {
    return shards(MARKS, RUN_SHARDS);
  }

  static String mark(String mark) {
    return shard(MARKS, Math.floorMod(mark.hashCode(), RUN_SHARDS)) + "/" + mark;
  }

  static String check(CheckId id) {
    return run(id.run()) + "/" + id.name();
  }

  /** These are counted, and never listed. */
  static List<String> askedClasses() {
    return AdHocQuota.SIZES.stream().map(size -> ASKED + "/" + size).toList();
  }

  /** A second entry counts what escapes add, since earlier versions look for the first by name. */
  static List<String> asked(CheckId id, String question) {
    int size = AdHocQuota.sizeOf(question);
    String entry = ASKED + "/" + size + "/" + id;
    return AdHocQuota.storedBytes(question) > size ? List.of(entry, entry + ",2") : List.of(entry);
  }

  static String queue(String node) {
    return JOBS + "/" + node;
  }

  static String job(CheckId id, JobClaim claim) {
    return queue(claim.owner()) + "/" + claim.origin() + "," + id;
  }

  static String batch(String batch) {
    return BATCHES + "/" + batch;
  }

  static List<String> batchShards(String batch) {
    return shards(batch(batch), BATCH_SHARDS);
  }

  static String member(String batch, String run) {
    return shard(batch(batch), Math.floorMod(run.hashCode(), BATCH_SHARDS)) + "/" + run;
  }

  static String rejected(String batch) {
    return batch(batch) + "/rejected";
  }

  private static List<String> shards(String parent, int count) {
    return IntStream.range(0, count).mapToObj(i -> shard(parent, i)).toList();
  }

  private static String shard(String parent, int index) {
    return parent + "/" + HexFormat.of().toHexDigits((byte) index);
  }
}
