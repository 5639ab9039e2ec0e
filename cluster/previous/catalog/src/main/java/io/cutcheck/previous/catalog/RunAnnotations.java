package io.cutcheck.previous.catalog;

import com.fasterxml.jackson.annotation.JsonInclude;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Stream;

/**
 * What users have said about a stored run.
 *
 * @param pinned whether it is kept beyond the retention time
 * @param pinChanges how often that was changed, which tells the later of two copies
 * @param leftBatches the deleted batches that it was in, so that an older manifest, which still
 *     names them, is no sign of a loss. One is there once more for each time that it was left after
 *     a joining without a token
 */
@JsonInclude(JsonInclude.Include.NON_EMPTY)
public record RunAnnotations(
    Map<String, String> tags, boolean pinned, int pinChanges, List<String> leftBatches) {
  public static final RunAnnotations NONE = new RunAnnotations(Map.of(), false, 0, List.of());

  private static final int MOST_LEFT_BATCHES = 100;

  public RunAnnotations {
    tags = tags == null ? Map.of() : Collections.unmodifiableMap(new TreeMap<>(tags));
    leftBatches = leftBatches == null ? List.of() : List.copyOf(leftBatches);
  }

  /** With these tags too. They replace those of the same keys. */
  public RunAnnotations withTags(Map<String, String> more) {
    var all = new TreeMap<>(tags);
    all.putAll(more);
    return new RunAnnotations(all, pinned, pinChanges, leftBatches);
  }

  /** What the tags take in a record. */
  public int tagBytes() {
    return CatalogJson.toBytes(tags).length;
  }

  public RunAnnotations withPinned(boolean keep) {
    return keep == pinned ? this : new RunAnnotations(tags, keep, pinChanges + 1, leftBatches);
  }

  /**
   * The same, but also later than a copy that has counted so many changes. A catalog that went back
   * in time has lost count.
   */
  public RunAnnotations withPinned(boolean keep, int changesElsewhere) {
    return changesElsewhere > pinChanges
        ? new RunAnnotations(tags, keep, changesElsewhere + 1, leftBatches)
        : withPinned(keep);
  }

  /** With the tags that only a saved copy has, and its pin if that is the later. */
  RunAnnotations restoredFrom(RunAnnotations saved) {
    RunAnnotations later = saved.hasLaterPinThan(this) ? saved : this;
    return new RunAnnotations(
        saved.withTags(tags).tags, later.pinned, later.pinChanges, leftBatches);
  }

  boolean isCoveredBy(RunAnnotations other) {
    return !hasLaterPinThan(other) && other.tags.keySet().containsAll(tags.keySet());
  }

  /** If the counts can't tell, the pin wins. */
  private boolean hasLaterPinThan(RunAnnotations other) {
    return pinChanges > other.pinChanges
        || pinChanges == other.pinChanges && pinned && !other.pinned;
  }

  boolean canRecallMoreBatches() {
    return leftBatches.size() < MOST_LEFT_BATCHES;
  }

  int timesLeft(String batch) {
    return Collections.frequency(leftBatches, batch);
  }

  RunAnnotations leaving(String batch, boolean counted) {
    var earlier = new ArrayList<>(leftBatches);
    if (!counted) {
      earlier.remove(batch);
    }
    var left = Stream.concat(Stream.of(batch), earlier.stream()).limit(MOST_LEFT_BATCHES);
    return new RunAnnotations(tags, pinned, pinChanges, left.toList());
  }
}
