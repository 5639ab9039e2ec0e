package io.cutcheck.detect.bind;

import io.cutcheck.detect.limits.EngineLimits;
import io.cutcheck.query.meter.Meter;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashMap;
import java.util.Map;
import java.util.function.Supplier;

/**
 * The groups of messages of one query. Aggregates that read the same share them. Beyond a fixed
 * size the oldest are dropped, and made again if they are needed, which then costs steps.
 */
final class Groupings {
  /** The groups and an index for each of two nested aggregates, however large the run. */
  private static final int ALWAYS_KEPT = 4;

  private static final int WORK_PER_WORD = 2;

  private final Meter meter;
  private final int messages;
  private final Map<Object, Entry> entries = new HashMap<>();
  private final Deque<Entry> kept = new ArrayDeque<>();
  private long wordsKept;
  private long wordsMade;

  Groupings(Meter meter, int messages) {
    this.meter = meter;
    this.messages = messages;
  }

  /** Equal keys must stand for the same groups. The caller holds on to the supplier alone. */
  Supplier<Grouping> of(Object key, Supplier<Grouping> maker) {
    return entries.computeIfAbsent(key, _ -> new Entry(maker));
  }

  /** For when no aggregate that has used them will be written out again. */
  void dropAllButTheLatest() {
    dropBeyond(0);
  }

  private void dropBeyond(long words) {
    while (wordsKept > words && kept.size() > ALWAYS_KEPT) {
      Entry oldest = kept.remove();
      wordsKept -= oldest.grouping.words();
      oldest.grouping = null;
    }
  }

  private void keep(Entry entry) {
    long words = entry.grouping.words();
    kept.add(entry);
    wordsKept += words;
    dropBeyond(EngineLimits.formulaWords(messages));
    meter.poll(messages);
    wordsMade += words;
    meter.charge(
        wordsMade > EngineLimits.formulaWords(messages) ? WORK_PER_WORD * words + messages : 0);
  }

  private final class Entry implements Supplier<Grouping> {
    private final Supplier<Grouping> maker;
    private Grouping grouping;

    Entry(Supplier<Grouping> maker) {
      this.maker = maker;
    }

    @Override
    public Grouping get() {
      if (grouping == null) {
        grouping = maker.get();
        keep(this);
      }
      return grouping;
    }
  }
}
