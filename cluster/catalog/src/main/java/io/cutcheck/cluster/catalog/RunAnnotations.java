package io.cutcheck.cluster.catalog;

import com.fasterxml.jackson.annotation.JsonInclude;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Stream;

/**
 * What users have said about a stored run.
 *
 * @param pinned whether it is kept beyond the retention time
 * @param leftBatches the deleted batches that it was in, so that an older manifest, which still
 *     names them, is no sign of a loss
 */
@JsonInclude(JsonInclude.Include.NON_EMPTY)
public record RunAnnotations(Map<String, String> tags, boolean pinned, List<String> leftBatches) {
  public static final RunAnnotations NONE = new RunAnnotations(Map.of(), false, List.of());

  private static final int MOST_LEFT_BATCHES = 100;

  public RunAnnotations {
    tags = tags == null ? Map.of() : Collections.unmodifiableMap(new TreeMap<>(tags));
    leftBatches = leftBatches == null ? List.of() : List.copyOf(leftBatches);
  }

  /** With these tags too. They replace those of the same keys. */
  public RunAnnotations withTags(Map<String, String> more) {
    var all = new TreeMap<>(tags);
    all.putAll(more);
    return new RunAnnotations(all, pinned, leftBatches);
  }

  public RunAnnotations withPinned(boolean keep) {
    return new RunAnnotations(tags, keep, leftBatches);
  }

  /** With the tags and the pin that a saved copy has, and these lack. */
  RunAnnotations restoredFrom(RunAnnotations saved) {
    return new RunAnnotations(saved.withTags(tags).tags, pinned || saved.pinned, leftBatches);
  }

  RunAnnotations leaving(String batch) {
    var left =
        Stream.concat(Stream.of(batch), leftBatches.stream()).distinct().limit(MOST_LEFT_BATCHES);
    return new RunAnnotations(tags, pinned, left.toList());
  }
}
