package io.cutcheck.view.digest;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** The runs that had no problem with one query. They are most runs, so it keeps the others. */
final class PassingRuns {
  private final Map<String, Integer> tagsOfAll;
  private final List<RunTraits> others = new ArrayList<>();
  private int count;

  /** The caller counts the tags of every run that it adds. */
  PassingRuns(Map<String, Integer> tagsOfAll) {
    this.tagsOfAll = tagsOfAll;
  }

  static PassingRuns none() {
    return new PassingRuns(Map.of());
  }

  void add(RunTraits run, boolean passes) {
    if (passes) {
      count++;
    } else {
      others.add(run);
    }
  }

  int count() {
    return count;
  }

  /** How many of them have each of these tags. */
  Map<String, Integer> having(Iterable<String> tags) {
    var counts = new HashMap<String, Integer>();
    tags.forEach(tag -> counts.put(tag, tagsOfAll.get(tag)));
    for (RunTraits run : others) {
      for (String tag : run.tags()) {
        counts.computeIfPresent(tag, (_, runs) -> runs - 1);
      }
    }
    return counts;
  }
}
