package io.cutcheck.importer.jepsen;

import io.cutcheck.importer.ImportException;
import io.cutcheck.importer.jepsen.KeyVersions.Touch;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * Infers the versions of one list, after Kingsbury and Alvaro ("Elle", VLDB 2020). The longest read
 * gives the order of the appends that it has. Those that it lacks come after it, in an order that
 * nothing shows.
 */
final class ListInference {
  private final KeyVersions key;
  private final Inferences out;
  private final List<Touch> reads;

  /** For each element of the longest read, its append, or null. */
  private final List<Touch> order = new ArrayList<>();

  private final Set<Object> seen = new HashSet<>();
  private List<?> longest = List.of();

  /** Finds the anomalies, and which transactions of unknown outcome took effect. */
  ListInference(KeyVersions key, Inferences out) throws ImportException {
    this.key = key;
    this.out = out;
    this.reads = key.reads();
    Touch best = null;
    for (Touch read : reads) {
      if (read.value != null && !(read.value instanceof List<?>)) {
        throw read.by.call.fault(
            "it reads %s, which is no list".formatted(EdnValues.excerpt(read.value)));
      } else if (listOf(read).size() > longest.size()) {
        best = read;
        longest = listOf(read);
      }
    }
    for (Object element : longest) {
      order.add(placed(element, best));
    }
    Map<Object, Transaction> updaters = new HashMap<>();
    for (Touch touch : key.touches) {
      if (touch.isRead) {
        judge(touch, best);
      } else if (touch.previous != null && touch.previousWrite() == null) {
        out.update(touch, listOf(touch.previous), updaters, key);
      }
    }
  }

  private static List<?> listOf(Touch read) {
    return read.value == null ? List.of() : (List<?>) read.value;
  }

  private Touch placed(Object element, Touch read) {
    Touch write = out.writeOf(element, read, false, key);
    Touch before = order.isEmpty() ? null : order.getLast();
    if (!seen.add(element)) {
      out.anomaly(
          "duplicate-elements",
          read.by,
          key,
          "it reads %s twice".formatted(EdnValues.excerpt(element)));
      return null;
    } else if (write != null && !write.by.hasFailed()) {
      out.wasRead(write.by);
      if (write.previousWrite() instanceof Touch earlier && !seen.contains(earlier.value)) {
        out.anomaly(
            "incompatible-order",
            read.by,
            key,
            "it reads the appends of %s out of their order".formatted(write.by));
      } else if (before != null && before.by.hasFailed()) {
        out.anomaly(
            "dirty-update",
            write.by,
            key,
            "it appends to what the failed %s wrote".formatted(before.by));
      }
    }
    return write;
  }

  private void judge(Touch read, Touch best) {
    List<?> list = listOf(read);
    if (!isPrefix(read)) {
      out.anomaly(
          "incompatible-order",
          read.by,
          key,
          "it reads %s, and %s reads %s"
              .formatted(EdnValues.excerpt(list), best.by, EdnValues.excerpt(longest)));
      list.forEach(element -> out.writeOf(element, read, false, key));
      if (new HashSet<>(list).size() < list.size()) {
        out.anomaly("duplicate-elements", read.by, key, "it reads " + EdnValues.excerpt(list));
      }
    } else if (!list.isEmpty()
        && order.get(list.size() - 1) instanceof Touch last
        && !last.by.hasFailed()) {
      out.writeOf(list.getLast(), read, true, key);
    }
    List<Object> own = new ArrayList<>();
    Touch before = read.previous;
    for (; before != null && !before.isRead; before = before.previous) {
      own.add(before.value);
    }
    Collections.reverse(own);
    int start = list.size() - own.size();
    if (start < 0
        || !list.subList(start, list.size()).equals(own)
        || before != null && !list.subList(0, start).equals(listOf(before))) {
      out.anomaly(
          "internal",
          read.by,
          key,
          "it reads %s, which its own earlier steps rule out".formatted(EdnValues.excerpt(list)));
    }
  }

  private boolean isPrefix(Touch read) {
    return longest.subList(0, listOf(read).size()).equals(listOf(read));
  }

  /** Once all keys have shown which transactions took effect. */
  void logEdges() {
    List<Transaction> unseen =
        key.writes.values().stream()
            .filter(it -> it.by.tookEffect && !seen.contains(it.value))
            .map(it -> it.by)
            .distinct()
            .toList();
    Transaction last = null;
    for (Touch write : order) {
      if (write != null && write.by.tookEffect) {
        if (last != null) {
          out.edge("ww", last, write.by);
        }
        last = write.by;
      }
    }
    for (Transaction later : last == null ? List.<Transaction>of() : unseen) {
      out.edge("ww", last, later);
    }
    for (Touch read : reads) {
      int size = listOf(read).size();
      if (!isPrefix(read)) {
        continue;
      } else if (size > 0 && order.get(size - 1) instanceof Touch write) {
        out.edge("wr", write.by, read.by);
      }
      if (size == order.size()) {
        unseen.forEach(later -> out.edge("rw", read.by, later));
      } else if (order.get(size) instanceof Touch next) {
        out.edge("rw", read.by, next.by);
      }
    }
  }
}
