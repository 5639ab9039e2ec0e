package io.cutcheck.importer.jepsen;

import io.cutcheck.importer.jepsen.KeyVersions.Touch;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Stream;

/**
 * Infers what it can of the order of one register's versions, as Elle does. Nil comes first, and a
 * write comes after what its transaction read. Where the level keeps the order of a process or of
 * real time, so does each key's order of versions. A version is its writer, and null is nil.
 */
final class RegisterInference {
  private final KeyVersions key;
  private final Inferences out;
  private final Map<Transaction, List<Transaction>> readers = new HashMap<>();
  private final Set<List<Transaction>> ordered = new HashSet<>();
  private final Set<Transaction> followers = new HashSet<>();
  private final List<Use> uses = new ArrayList<>();

  /** The first and the last version that a transaction has of the key. */
  private record Use(Transaction by, Transaction first, Transaction last) {}

  /** Finds the anomalies, and which transactions of unknown outcome took effect. */
  RegisterInference(KeyVersions key, Inferences out) {
    this.key = key;
    this.out = out;
    Map<Object, Transaction> updaters = new HashMap<>();
    for (Touch touch : key.touches) {
      if (!touch.isRead) {
        if (touch.previous != null && touch.previousWrite() == null) {
          out.update(touch, touch.previous.value, updaters, key);
        }
        continue;
      }
      if (touch.previous != null && !Objects.equals(touch.previous.value, touch.value)) {
        out.anomaly(
            "internal",
            touch.by,
            key,
            "it reads %s just after it had %s"
                .formatted(
                    EdnValues.excerpt(touch.value), EdnValues.excerpt(touch.previous.value)));
      }
      Touch write = touch.value == null ? null : out.writeOf(touch.value, touch, true, key);
      if (write != null && !write.by.hasFailed()) {
        out.wasRead(write.by);
      }
      if (isKnown(touch) && !touch.by.equals(versionOf(touch))) {
        readers.computeIfAbsent(versionOf(touch), _ -> new ArrayList<>()).add(touch.by);
      }
    }
  }

  /** Those that took effect. */
  Stream<Transaction> writers() {
    return key.writes.values().stream()
        .filter(it -> it.by.tookEffect && !it.isIntermediate)
        .map(it -> it.by);
  }

  List<Transaction> readersOf(Transaction version) {
    return readers.getOrDefault(version, List.of());
  }

  private boolean isKnown(Touch touch) {
    return touch.value == null
        || key.writes.containsKey(touch.value) && key.writes.get(touch.value).by.tookEffect;
  }

  private Transaction versionOf(Touch touch) {
    return touch.value == null ? null : key.writes.get(touch.value).by;
  }

  /** Once all keys have shown which transactions took effect. */
  void logEdges(IsolationLevel level) {
    for (Touch touch : key.touches) {
      if (!touch.by.tookEffect || !isKnown(touch)) {
        continue;
      }
      Transaction version = versionOf(touch);
      if (touch.isRead && version != null) {
        out.edge("wr", version, touch.by);
      } else if (!touch.isRead
          && touch.previous != null
          && isKnown(touch.previous)
          && level.isAtLeast(IsolationLevel.Strength.READ_COMMITTED)) {
        order("ww", versionOf(touch.previous), version, touch.by);
      }
      boolean goesOn = !uses.isEmpty() && uses.getLast().by.equals(touch.by);
      uses.add(new Use(touch.by, goesOn ? uses.removeLast().first : version, version));
    }
    if (level.isAtLeast(IsolationLevel.Strength.SNAPSHOT_ISOLATION) && !level.order().isEmpty()) {
      if (level.order().equals("process")) {
        orderBySession();
      } else {
        orderByTime();
      }
    }
    for (Touch write : key.writes.values()) {
      if (write.by.tookEffect && !followers.contains(write.by)) {
        order("ww", null, write.by, write.by);
      }
    }
  }

  private void orderBySession() {
    Map<Long, Use> latest = new HashMap<>();
    for (Use use : uses) {
      if (latest.get(use.by.call.process()) instanceof Use earlier) {
        order("later", earlier.last, use.first, use.by);
      }
      if (use.by.call.isOk()) {
        latest.put(use.by.call.process(), use);
      }
    }
  }

  /** Each use follows those that have ended, and that no other which has ended follows. */
  private void orderByTime() {
    List<Use> byEnd =
        uses.stream()
            .filter(it -> it.by.call.isOk())
            .sorted(Comparator.comparingInt(it -> it.by.call.ended()))
            .toList();
    Set<Use> latest = new LinkedHashSet<>();
    int ended = 0;
    for (Use use : uses) {
      for (;
          ended < byEnd.size() && byEnd.get(ended).by.call.ended() <= use.by.call.began();
          ended++) {
        int began = byEnd.get(ended).by.call.began();
        latest.removeIf(it -> it.by.call.ended() <= began);
        latest.add(byEnd.get(ended));
      }
      latest.forEach(earlier -> order("later", earlier.last, use.first, use.by));
    }
  }

  void order(String kind, Transaction earlier, Transaction later, Transaction witness) {
    if (Objects.equals(earlier, later) || !ordered.add(Arrays.asList(earlier, later))) {
      return;
    } else if (later == null) {
      out.anomaly("cyclic-versions", witness, key, "it reads nil after the write of " + earlier);
      return;
    } else if (earlier != null) {
      out.edge(kind, earlier, later);
      followers.add(later);
    }
    readersOf(earlier).forEach(reader -> out.edge("rw", reader, later));
  }
}
