package io.cutcheck.previous.store.bucket;

import io.cutcheck.previous.store.RecordCodec;
import java.io.IOException;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;

/**
 * The nodes that have a head in the {@link ManifestIndex}, in a row of numbered entries that are
 * never changed or deleted, so that no late request takes a node off.
 *
 * <p>At most one attempt gets to put each entry, though no put is conditional. That is Lamport's
 * splitter: put a claim, give up if the number is closed, close it, and go on only if the claim is
 * still one's own. If all give up, the number stays without an entry.
 */
final class NodeRegister {
  private static final String FOLDER = "index/register/";
  private static final int ATTEMPTS = 4;

  private final BucketLayout layout;

  /** An entry that names this node, or 0. */
  private volatile long own;

  NodeRegister(BucketLayout layout) {
    this.layout = layout;
  }

  Set<String> all() throws IOException {
    var all = new TreeSet<String>();
    for (long number = latest(); number > 0; number--) {
      all.addAll(entry(number));
    }
    return all;
  }

  /**
   * Each entry names all members, so one serves all who try at once. If they keep spoiling each
   * other's attempts, this returns without one, and is to be called again.
   */
  void enrol(String self, Set<String> members) throws IOException {
    if (own > 0 && entry(own).contains(self)) {
      return;
    }
    for (int attempt = 0; attempt < ATTEMPTS; attempt++) {
      long number = latest();
      // The latest may be one that others are still trying for.
      for (long recent = number; recent > Math.max(0, number - 2); recent--) {
        if (entry(recent).contains(self)) {
          own = recent;
          return;
        }
      }
      if (wins(number + 1)) {
        layout.bucket().put(key(number + 1, "nodes"), RecordCodec.encode(members));
        own = number + 1;
        return;
      }
    }
  }

  private boolean wins(long number) throws IOException {
    Long claim = layout.tasks().random().nextLong();
    layout.bucket().put(key(number, "claim"), RecordCodec.encode(claim));
    if (isClosed(number)) {
      return false;
    }
    layout.bucket().put(key(number, "closed"), RecordCodec.encode(number));
    return read(key(number, "claim"), Long.class).equals(Optional.of(claim));
  }

  private long latest() throws IOException {
    return HeadVersions.lastOf(this::isClosed);
  }

  private boolean isClosed(long number) throws IOException {
    return HeadVersions.exists(layout, key(number, "closed"));
  }

  private List<String> entry(long number) throws IOException {
    return read(key(number, "nodes"), String[].class).map(List::of).orElse(List.of());
  }

  private <T> Optional<T> read(String key, Class<T> type) throws IOException {
    return ManifestIndex.read(layout, key, type);
  }

  private static String key(long number, String part) {
    return FOLDER + number + "-" + part;
  }
}
