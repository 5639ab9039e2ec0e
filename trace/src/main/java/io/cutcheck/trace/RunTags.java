package io.cutcheck.trace;

import io.cutcheck.trace.files.Manifest;
import io.cutcheck.trace.files.RunFiles;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;

/**
 * The rules for a run's tags, such as its seed and commit. They are small, since a catalog holds
 * them.
 */
public final class RunTags {
  private static final int MOST_TAGS = 32;
  private static final int MOST_CHARACTERS = 1024;

  private RunTags() {}

  /** What is wrong with these tags, if anything. */
  public static Optional<String> fault(Map<String, String> tags) {
    int characters =
        tags.entrySet().stream()
            .mapToInt(tag -> tag.getKey().length() + tag.getValue().length())
            .sum();
    if (tags.size() > MOST_TAGS || characters > MOST_CHARACTERS) {
      return Optional.of(
          "a run may have " + MOST_TAGS + " tags, of " + MOST_CHARACTERS + " characters in all");
    }
    return tags.keySet().stream()
        .filter(key -> !RunFiles.isProcessName(key))
        .findFirst()
        .map(
            key ->
                "the tag "
                    + BadLogException.quote(key)
                    + " must match [A-Za-z0-9][A-Za-z0-9_.:@-]{0,127}");
  }

  /** The tags in the run's manifest, without reading its logs. */
  public static Map<String, String> of(RunSource source, Limits limits)
      throws RejectedRun, IOException {
    try (var files = RunFiles.open(source, limits)) {
      return files.manifest() == null ? Map.of() : Manifest.read(files.manifest(), limits).tags();
    }
  }

  /**
   * Reads tags that are written as {@code key=value}.
   *
   * @throws IllegalArgumentException with advice for the user
   */
  public static Map<String, String> parse(List<String> texts) {
    var tags = new TreeMap<String, String>();
    for (String text : texts) {
      String[] parts = text.split("=", 2);
      if (parts.length < 2 || tags.put(parts[0], parts[1]) != null) {
        throw new IllegalArgumentException(
            "write each tag once, as key=value, and not as " + BadLogException.quote(text));
      }
    }
    if (fault(tags).orElse(null) instanceof String fault) {
      throw new IllegalArgumentException(fault);
    }
    return tags;
  }
}
