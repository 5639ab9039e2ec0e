package io.cutcheck.testkit;

import static io.cutcheck.testkit.RandomRuns.object;
import static io.cutcheck.testkit.RandomRuns.quoted;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/**
 * Adds to a random run two maps, labels, duplicate deliveries, and clocks that differ, tie, pause
 * and now and then go back.
 */
final class RandomHistory {
  private final RandomChoices random;
  private final int keys;
  private final Map<Integer, Integer> offsets = new HashMap<>();
  private final Map<Integer, List<String>> received = new HashMap<>();
  private int now;

  /** The maps get about so many keys each. */
  RandomHistory(long seed, int keys) {
    this.random = new RandomChoices(seed * 31 + 7);
    this.keys = keys;
  }

  /** The first process has a key in each map, so that every query fits. */
  void addToInit(int process, Map<String, Object> init) {
    if (process == 0 || random.chance(.2)) {
      init.put("txn", "{\"t0\":\"open\"}");
      init.put("log", "{\"0\":1}");
      init.put("current", quoted("t0"));
    }
  }

  void addToData(Map<String, Object> data) {
    data.put("txn", quoted("t" + random.between(0, keys)));
  }

  void addToSet(Map<String, Object> set) {
    if (random.chance(.5)) {
      Map<String, Object> patch = new LinkedHashMap<>();
      for (int left = 2; left > 0; left--) {
        String phase = random.of("\"open\"", "\"done\"", "\"undone\"", "\"\"", "null");
        patch.put("t" + random.between(0, keys - 1), phase);
      }
      set.put("txn", object(patch));
    }
    if (random.chance(.4)) {
      Map<String, Object> patch = Map.of("" + random.between(-1, keys), random.between(0, 2));
      set.put("log", random.chance(.15) ? "null" : object(patch));
    }
    if (random.chance(.3)) {
      set.put("current", quoted("t" + random.between(0, keys)));
    }
  }

  void addToEvent(int process, List<String> receipts, Map<String, Object> event) {
    List<String> earlier = received.computeIfAbsent(process, _ -> new ArrayList<>());
    if (!earlier.isEmpty() && random.chance(.2)) {
      event.put("recv_again", List.of(random.from(earlier)));
    }
    earlier.addAll(receipts);
    if (random.chance(.4)) {
      event.put("label", quoted(random.of("crash", "tick")));
    }
    int offset = offsets.computeIfAbsent(process, _ -> random.between(0, 2));
    if (now == 0 || random.chance(.85)) {
      double jitter = random.chance(.75) ? 0 : random.from(List.of(.5, .5, -1.0, -3.0));
      event.put("ts", now + offset + jitter);
    }
    now++;
  }
}
