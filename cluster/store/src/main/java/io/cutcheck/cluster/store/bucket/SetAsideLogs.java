package io.cutcheck.cluster.store.bucket;

import io.cutcheck.cluster.catalog.Catalog;
import io.cutcheck.cluster.common.Blob;
import io.cutcheck.cluster.store.HashedFile;
import io.cutcheck.cluster.store.RetentionPolicy;
import io.cutcheck.cluster.store.bucket.Bucket.ObjectInfo;
import io.cutcheck.cluster.store.bucket.BucketLayout.RunObject;
import java.io.IOException;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import java.util.regex.Pattern;

/**
 * Logs that neither a record nor a listed manifest names. Once a catalog has lost runs, only
 * listings tell an abandoned upload from such a run, and any number of them may be wrong. So, as on
 * disks, the logs are set aside for a retention time, and return if a manifest turns up.
 */
final class SetAsideLogs {
  private static final String FOLDER = "set-aside/";
  private static final Pattern KEY = Pattern.compile(FOLDER + "[^/]+/[0-9a-f]{64}");

  private final Catalog catalog;
  private final BucketLayout layout;
  private final BucketReader reader;
  private final RetentionPolicy retention;

  /** The cluster's clock when the sweep first saw each, in that session. */
  private Map<ObjectInfo, Long> since = Map.of();

  private long session;

  SetAsideLogs(
      Catalog catalog, BucketLayout layout, BucketReader reader, RetentionPolicy retention) {
    this.catalog = catalog;
    this.layout = layout;
    this.reader = reader;
    this.retention = retention;
  }

  /** Returns whether it has a sound copy now, so that the object may go. */
  boolean add(RunObject logs) throws IOException {
    var file = new Blob(logs.content(), logs.info().bytes());
    return copy(logs.key(), keyOf(logs.run(), file), file);
  }

  /** Returns whether it had them. It needs no listing, and believes no single answer. */
  boolean bringBack(String run, Blob logs) throws IOException {
    String key = layout.newKeyOfLogs(run, logs);
    return copy(keyOf(run, logs), key, logs) || copy(keyOf(run, logs), key, logs);
  }

  /** For the sweep alone. Deletes those that it has watched for a whole retention time. */
  void expire() throws IOException {
    long before = catalog.session();
    long now = catalog.clock().now();
    Map<ObjectInfo, Long> earlier = session == catalog.session() ? since : Map.of();
    var seen = new HashMap<ObjectInfo, Long>();
    for (ObjectInfo object : layout.checkedList(FOLDER)) {
      seen.put(object, earlier.getOrDefault(object, now));
      if (KEY.matcher(object.key()).matches() && retention.isOver(seen.get(object), now)) {
        layout.bucket().delete(object.key());
      }
    }
    session = before;
    since = seen;
  }

  private boolean copy(String from, String to, Blob file) throws IOException {
    Optional<HashedFile> found = reader.downloadKey(from, file);
    if (found.isPresent()) {
      try (HashedFile copy = found.get()) {
        layout.bucket().put(to, copy.file(), file);
      }
    }
    return found.isPresent();
  }

  private static String keyOf(String run, Blob logs) {
    return FOLDER + run + "/" + logs.hash();
  }
}
