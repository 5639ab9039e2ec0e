package io.cutcheck.previous.store.bucket;

import io.cutcheck.previous.catalog.RunManifest;
import io.cutcheck.cluster.common.BackgroundTasks;
import io.cutcheck.cluster.common.Blob;
import io.cutcheck.cluster.common.NameRule;
import io.cutcheck.cluster.common.Unavailable;
import io.cutcheck.previous.store.RecordCodec;
import io.cutcheck.previous.store.bucket.Bucket.ObjectInfo;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HexFormat;
import java.util.List;
import java.util.NavigableSet;
import java.util.Optional;
import java.util.Set;
import java.util.SortedMap;
import java.util.SortedSet;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * The keys of the store's objects, and reading them back.
 *
 * <pre>
 * runs/RUN/HASH-TIME-RANDOM       a trace, a report or a checkpoint. RANDOM begins with six zeros
 *                                 only for the latter two, which can be computed again
 * runs/RUN/manifest-TIME-RANDOM   a copy of the run's records
 * set-aside/RUN/HASH              logs that nothing was seen to name
 * set-aside-since/CATALOG/…       the cluster's clock when a sweep first saw those
 * index/…                         the keys of manifests, issues and notes, if listings mislead
 * shared-records                  suites and rejected uploads
 * issues/HASH                     one version of a suite, or one change to an issue
 * notes/KIND/NAME/…               a deletion, an ad-hoc query or a rejected upload
 * catalog                         the id of the catalog that all this belongs to
 * owners/NUMBER-NAME              each name that was ever written there, in order
 * outbid/NUMBER                   says without a listing that this one is not the last
 * marks/RANDOM                    tells this bucket from one of its name at another service
 * proofs/NUMBER                   by which a new node shows that it reaches this very bucket
 * counts/CATALOG/NUMBER           how far that catalog has come
 * interim-counts/CATALOG/NUMBER   the same, while it was behind that count
 * provisional/KIND/NAME/…         a deletion by a catalog that may be a copy
 * heartbeats/CATALOG              the latest sign of life from that catalog's cluster
 * </pre>
 *
 * No key under {@code runs/} is ever written twice. So a delete that is delayed for any time can't
 * hit a later upload of the same bytes, and no conditional request is needed.
 */
record BucketLayout(Bucket bucket, BackgroundTasks tasks) {
  static final String SHARED_RECORDS = "shared-records";
  static final String ISSUES = "issues/";
  static final String CATALOG = "catalog";

  static final String OWNERS = "owners/";
  static final String OUTBID = "outbid/";
  static final String MARKS = "marks/";
  static final String PROOFS = "proofs/";
  static final String COUNTS = "counts/";
  static final String INTERIM_COUNTS = "interim-counts/";
  static final String HEARTBEATS = "heartbeats/";
  static final String RUNS = "runs/";
  private static final int LISTINGS = 4;
  private static final String MANIFEST = "manifest";
  private static final Pattern KEY =
      Pattern.compile(
          RUNS
              + "("
              + NameRule.RULE
              + ")/([0-9a-f]{64}|"
              + MANIFEST
              + ")-([0-9a-f]{16})-[0-9a-f]{16}");

  /**
   * One of a run's objects.
   *
   * @param content a file's hash, or "manifest"
   * @param writtenMillis by the writer's clock; only a hint
   */
  record RunObject(String run, String content, long writtenMillis, ObjectInfo info) {
    boolean isManifest() {
      return content.equals(MANIFEST);
    }

    /** Earlier versions gave all files such keys. */
    boolean mayBeLogs() {
      return !isManifest() && !key().startsWith("000000", key().lastIndexOf('-') + 1);
    }

    /** By both clocks: the bucket's counts whole seconds, and the writer's may be wrong. */
    boolean isNewerThan(RunObject other) {
      return writtenMillis > other.writtenMillis
          && !info.modified().isBefore(other.info.modified());
    }

    String key() {
      return info.key();
    }
  }

  /** Takes all objects of one run. */
  interface RunVisitor {
    void visit(String run, List<RunObject> objects) throws IOException;
  }

  static String heartbeatOf(String catalog) {
    return HEARTBEATS + catalog;
  }

  static boolean isOfRun(String key) {
    return key.startsWith(RUNS);
  }

  String newKeyOfLogs(String run, Blob file) {
    return newKey(run, file.hash(), tasks.random().nextLong() | Long.MIN_VALUE);
  }

  String newKeyOfResult(String run, Blob file) {
    return newKey(run, file.hash(), tasks.random().nextLong() >>> 24);
  }

  /** Returns its key. */
  String putManifest(RunManifest manifest) throws IOException {
    String key = newKey(manifest.run(), MANIFEST, tasks.random().nextLong());
    bucket.put(key, RecordCodec.encode(manifest));
    return key;
  }

  List<RunObject> objectsOf(String run) throws IOException {
    return list(folder(run));
  }

  List<RunObject> copiesOf(String run, Blob file) throws IOException {
    return list(folder(run) + file.hash());
  }

  /**
   * By key, the newest first. A manifest that can't be read is an error, since it may be the only
   * sign that its files were acknowledged. One that is listed and not found may have been replaced,
   * so they are listed again.
   */
  SortedMap<String, RunManifest> manifestsOf(String run) throws IOException {
    // A key is written once, so what has been read stays true. Of many gets, one may always fail.
    var manifests = new TreeMap<String, RunManifest>(Comparator.reverseOrder());
    for (int attempt = 0; attempt < LISTINGS; attempt++) {
      List<String> listed = list(folder(run) + MANIFEST).stream().map(RunObject::key).toList();
      manifests.keySet().retainAll(Set.copyOf(listed));
      for (String key : listed) {
        if (!manifests.containsKey(key)) {
          read(key, RunManifest.class)
              .filter(manifest -> run.equals(manifest.run()))
              .ifPresent(manifest -> manifests.put(key, manifest));
        }
      }
      if (manifests.size() == listed.size()) {
        return manifests;
      }
    }
    throw new Unavailable(
        bucket.location() + " lists manifests of " + run + " that it does not have");
  }

  /** The same, where one listing that is old or incomplete must not hide a manifest. */
  SortedMap<String, RunManifest> allManifestsOf(String run) throws IOException {
    for (int attempt = 0; attempt < LISTINGS; attempt++) {
      SortedMap<String, RunManifest> manifests = manifestsOf(run);
      if (objectsOf(run).stream()
          .allMatch(object -> !object.isManifest() || manifests.containsKey(object.key()))) {
        return manifests;
      }
    }
    throw new Unavailable("listings of " + bucket.location() + " differ on " + run);
  }

  /** The names in either of two listings, since one may be old or incomplete. */
  List<String> runs() throws IOException {
    var runs = new TreeSet<String>();
    forEachRun((run, _) -> runs.add(run));
    forEachRun((run, _) -> runs.add(run));
    return List.copyOf(runs);
  }

  <T> Optional<T> read(String key, Class<T> type) throws IOException {
    return bucket.get(
        key,
        in ->
            RecordCodec.decode(in.readAllBytes(), type)
                .orElseThrow(
                    () -> new Unavailable(bucket.location() + "/" + key + " fails its checksum")));
  }

  void forEachRun(RunVisitor visitor) throws IOException {
    var group = new ArrayList<RunObject>();
    bucket.list(
        RUNS,
        info -> {
          if (parse(info).orElse(null) instanceof RunObject object) {
            if (!group.isEmpty() && !group.getFirst().run().equals(object.run())) {
              visitor.visit(group.getFirst().run(), List.copyOf(group));
              group.clear();
            }
            group.add(object);
          }
        });
    if (!group.isEmpty()) {
      visitor.visit(group.getFirst().run(), group);
    }
  }

  private List<RunObject> list(String prefix) throws IOException {
    return checkedList(prefix).stream().map(BucketLayout::parse).flatMap(Optional::stream).toList();
  }

  /** Those that are listed, and those of the index's that a get finds. */
  SortedSet<String> keysUnder(String prefix, NavigableSet<String> indexed) throws IOException {
    var keys = new TreeSet<String>();
    checkedList(prefix).forEach(object -> keys.add(object.key()));
    for (String key : indexed.subSet(prefix, prefix + Character.MAX_VALUE)) {
      if (!keys.contains(key) && bucket.get(key, _ -> true).isPresent()) {
        keys.add(key);
      }
    }
    return keys;
  }

  /** Fails if the answer was meant for another question. */
  List<ObjectInfo> checkedList(String prefix) throws IOException {
    List<ObjectInfo> listed = bucket.list(prefix);
    if (!listed.stream().allMatch(object -> object.key().startsWith(prefix))) {
      throw new Unavailable(bucket.location() + " has listed keys that are not under " + prefix);
    }
    return listed;
  }

  /** Objects that somebody else has put there are left alone. */
  private static Optional<RunObject> parse(ObjectInfo info) {
    return Optional.of(KEY.matcher(info.key()))
        .filter(Matcher::matches)
        .map(
            key ->
                new RunObject(
                    key.group(1), key.group(2), HexFormat.fromHexDigitsToLong(key.group(3)), info));
  }

  private String newKey(String run, String content, long random) {
    return "%s%s-%016x-%016x"
        .formatted(folder(run), content, tasks.clock().now().toEpochMilli(), random);
  }

  private static String folder(String run) {
    return RUNS + NameRule.require(run) + "/";
  }
}
