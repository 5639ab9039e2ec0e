package io.cutcheck.previous.catalog;

import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Optional;

/**
 * A run's entry in a batch. It is empty or a list of words. A rebuild lists the suites that the run
 * had when it joined, or writes null if it does not know. A suite with {@code +own} is one whose
 * check is surely not just a later batch's. Older nodes take such words for other suites.
 *
 * @param at the transaction that made it, or the largest value if there is none
 */
record Joining(long at, List<String> words) {
  /** Of one list. A batch's entries are read by the hundred, and must fit one answer. */
  static final int MOST_BYTES = 4000;

  private static final String OWN = "+own";

  /** Stands for an empty entry, once that has other words. */
  private static final String JOINED = "+joined";

  /** The same for null. */
  private static final String UNORDERED = "+unordered";

  static final Joining NONE = new Joining(Long.MAX_VALUE, List.of(JOINED));

  static Joining of(Optional<Znode> entry) {
    return entry.map(Joining::of).orElse(NONE);
  }

  static Joining of(Znode entry) {
    String[] words = entry.data().length == 0 ? new String[] {JOINED} : entry.as(String[].class);
    return new Joining(entry.created(), words == null ? List.of(UNORDERED) : List.of(words));
  }

  boolean isRestored() {
    return !words.contains(JOINED);
  }

  boolean follows(String suite, long askedAt) {
    return askedAt < at || words.contains(suite);
  }

  /** Whether one rebuild has made both entries, and did not know this one's list. */
  boolean isUnorderedBeside(Joining other) {
    return at == other.at && (words.contains(JOINED) || words.contains(UNORDERED));
  }

  /**
   * Whether the entry says so, or the check came with it, or is older than the batch itself.
   *
   * @param batch its znode, which is empty unless a rebuild has dated it
   */
  boolean owns(String suite, long askedAt, Optional<Znode> batch) {
    return words.contains(suite + OWN)
        || !isRestored()
            && batch
                .filter(it -> it.data().length == 0 && (askedAt == at || askedAt < it.created()))
                .isPresent();
  }

  /** With as many of these as there is room for. The others stay in doubt. */
  static List<String> owning(List<String> words, Collection<String> suites) {
    var all = new ArrayList<>(words);
    int bytes = CatalogJson.toBytes(words).length;
    for (String suite : suites) {
      String word = suite + OWN;
      if (!all.contains(word) && bytes + word.length() + 3 <= MOST_BYTES) {
        all.add(word);
        bytes += word.length() + 3;
      }
    }
    return all;
  }
}
