package io.cutcheck.cluster.keeper;

import static org.assertj.core.api.Assertions.assertThat;

import io.cutcheck.cluster.keeper.Ledger.Entry;
import java.io.IOException;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;

/** The plain model: one list that only grows, against which every answer is held. */
final class LedgerModel {
  /** A call that is answered with an entry. */
  interface Call {
    Entry make() throws IOException, InterruptedException;
  }

  private final SortedMap<Long, Entry> seen = new TreeMap<>();
  private final Set<String> sent = new HashSet<>();
  private int acknowledged;

  /** The entry must come after all that anybody had seen before the call. */
  void append(String name, Call call) throws IOException, InterruptedException {
    long before = newest();
    synchronized (this) {
      sent.add(name);
    }
    Entry entry = call.make();
    assertThat(entry.name()).isEqualTo(name);
    see(entry);
    assertThat(entry.number()).as("the number of the new entry " + name).isGreaterThan(before);
    synchronized (this) {
      acknowledged++;
    }
  }

  /** The last entry must be no older than any that was seen before the call. */
  void read(Call call) throws IOException, InterruptedException {
    long before = newest();
    Entry entry = call.make();
    see(entry);
    assertThat(entry.number())
        .as("the last entry that a read finds")
        .isGreaterThanOrEqualTo(before);
  }

  synchronized void see(Entry entry) {
    if (entry.number() > 0) {
      assertThat(sent.contains(entry.name())).as(entry + " was sent").isTrue();
      assertThat(seen.computeIfAbsent(entry.number(), _ -> entry))
          .as("one history")
          .isEqualTo(entry);
    }
  }

  synchronized long newest() {
    return seen.isEmpty() ? 0 : seen.lastKey();
  }

  synchronized int acknowledged() {
    return acknowledged;
  }

  /**
   * The catalog's entries must be unbroken, and have all that had been seen before they were read.
   */
  synchronized void requireAllIn(List<Entry> entries, long newestBefore) {
    Entry last = Entry.NONE;
    for (Entry entry : entries) {
      assertThat(entry).isEqualTo(last.next(entry.name()));
      see(entry);
      last = entry;
    }
    assertThat(last.number())
        .as("the last entry that is left")
        .isGreaterThanOrEqualTo(newestBefore);
  }
}
