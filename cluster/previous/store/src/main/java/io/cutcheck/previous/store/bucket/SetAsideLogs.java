package io.cutcheck.previous.store.bucket;

import io.cutcheck.previous.catalog.Catalog;
import io.cutcheck.cluster.common.Blob;
import io.cutcheck.cluster.common.Unavailable;
import io.cutcheck.previous.store.HashedFile;
import io.cutcheck.previous.store.RecordCodec;
import io.cutcheck.previous.store.RetentionPolicy;
import io.cutcheck.previous.store.bucket.Bucket.ObjectInfo;
import io.cutcheck.previous.store.bucket.BucketLayout.RunObject;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.TreeMap;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * Logs that neither a record nor a listed manifest names. Once a catalog has lost runs, only
 * listings tell an abandoned upload from such a run, and any number of them may be wrong. So, as on
 * disks, the logs are set aside for a retention time, and return if a manifest turns up.
 */
final class SetAsideLogs {
  private static final String FOLDER = "set-aside/";
  private static final Pattern KEY = Pattern.compile(FOLDER + "([^/]+/[0-9a-f]{64})");
  private static final String STAMPS = "set-aside-since/";
  private static final Pattern STAMP = Pattern.compile("(.+/)([0-9]{1,18})");

  private final Catalog catalog;
  private final BucketLayout layout;
  private final BucketReader reader;
  private final RetentionPolicy retention;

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

  /**
   * Deletes those that a sweep first saw a whole retention time ago. That reading of the cluster's
   * clock is in the key of a stamp, so it outlasts the nodes. A stamp counts for one catalog and
   * one writing of the logs, and if a listing leaves either out, the wait only begins anew.
   */
  void expire() throws IOException {
    long session = catalog.session();
    String id = catalog.id();
    long now = catalog.clock().now();
    if (session != catalog.session()) {
      throw new Unavailable("this node has lost its ZooKeeper session");
    }
    var stamps = new TreeMap<String, List<String>>();
    for (ObjectInfo object : layout.checkedList(STAMPS)) {
      Matcher stamp = STAMP.matcher(object.key());
      if (stamp.matches()) {
        stamps.computeIfAbsent(stamp.group(1), _ -> new ArrayList<>()).add(stamp.group(2));
      }
    }
    for (ObjectInfo object : layout.checkedList(FOLDER)) {
      Matcher logs = KEY.matcher(object.key());
      if (!logs.matches()) {
        continue;
      }
      String folder =
          "%s%s/%s/%d/".formatted(STAMPS, id, logs.group(1), object.modified().getEpochSecond());
      if (!stamps.containsKey(folder)) {
        layout.bucket().put(folder + now, RecordCodec.encode(now));
      } else if (stamps.get(folder).stream()
          .allMatch(since -> retention.isOver(Long.parseLong(since), now))) {
        layout.bucket().delete(object.key());
      } else {
        stamps.remove(folder);
      }
    }
    for (var unneeded : stamps.entrySet()) {
      for (String since : unneeded.getValue()) {
        layout.bucket().delete(unneeded.getKey() + since);
      }
    }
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
