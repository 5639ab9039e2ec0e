package io.cutcheck.previous.store.bucket;

import java.io.IOException;
import java.time.Instant;
import java.util.NavigableMap;
import java.util.TreeMap;

/**
 * The numbered versions of each node's head in the {@link ManifestIndex}. A number is put only once
 * the one before it is stored, so gets alone find the latest, by doubling and then halving. All
 * earlier ones can go but for the few that this search comes by.
 */
record HeadVersions(BucketLayout layout) {
  static final String FOLDER = "index/versions/";

  /** Numbers from 1 on, without a gap. */
  interface Row {
    boolean has(long number) throws IOException;
  }

  static String keyOf(String node, long number) {
    return FOLDER + node + "-" + number;
  }

  /** Zero if there is none. */
  long latest(String node) throws IOException {
    return lastOf(number -> exists(layout, keyOf(node, number)));
  }

  static long lastOf(Row row) throws IOException {
    long found = 0;
    for (long power = 1; power > 0 && row.has(power); power *= 2) {
      found = power;
    }
    for (long step = found / 2; step > 0; step /= 2) {
      found += row.has(found + step) ? step : 0;
    }
    return found;
  }

  /** Removes those that no search has needed since that time, so that a slow one is not misled. */
  void prune(String node, long latest, Instant before) throws IOException {
    NavigableMap<Long, Instant> listed = listed(node).headMap(latest, true);
    long settled = 0;
    for (var version : listed.entrySet()) {
      settled = version.getValue().isBefore(before) ? version.getKey() : settled;
    }
    for (long number : listed.headMap(settled).keySet()) {
      if (Long.bitCount(number) > 1 && number != (settled & -Long.lowestOneBit(number))) {
        layout.bucket().delete(keyOf(node, number));
      }
    }
  }

  /** When each was put. */
  NavigableMap<Long, Instant> listed(String node) throws IOException {
    String prefix = FOLDER + node + "-";
    var listed = new TreeMap<Long, Instant>();
    for (Bucket.ObjectInfo object : layout.checkedList(prefix)) {
      String number = object.key().substring(prefix.length());
      if (number.matches("[1-9][0-9]{0,17}")) {
        listed.put(Long.valueOf(number), object.modified());
      }
    }
    return listed;
  }

  /** One wrong answer must not pass for its absence. */
  static boolean exists(BucketLayout layout, String key) throws IOException {
    for (int attempt = 0; attempt < ManifestIndex.READS; attempt++) {
      if (layout.bucket().get(key, _ -> true).isPresent()) {
        return true;
      }
    }
    return false;
  }
}
