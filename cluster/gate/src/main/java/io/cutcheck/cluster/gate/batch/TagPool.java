package io.cutcheck.cluster.gate.batch;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Holds one copy of each of a batch's tags, within a share of the heap. Once that is full, tags
 * that no run has had are left out, so the counts of all others stay exact.
 */
final class TagPool {
  private static final int BYTES_AN_ENTRY = 128;

  private final Map<String, String> known = new HashMap<>();
  private long room = Runtime.getRuntime().maxMemory() / 16;

  List<String> shared(List<String> tags) {
    var kept = new ArrayList<String>(tags.size());
    for (String tag : tags) {
      if (known.get(tag) instanceof String first) {
        kept.add(first);
      } else if (room > 0) {
        room -= BYTES_AN_ENTRY + tag.length();
        known.put(tag, tag);
        kept.add(tag);
      }
    }
    return kept;
  }
}
