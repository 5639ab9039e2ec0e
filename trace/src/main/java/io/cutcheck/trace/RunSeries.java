package io.cutcheck.trace;

import java.nio.file.Path;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Names by which a harness says that it numbers runs, and not the hosts of one. */
final class RunSeries {
  private static final Pattern NUMBERED =
      Pattern.compile("(?i)(.*?(?<![a-z])(?:run|seed|sim|trial)[-_=.]?|r?(?=\\d+$))(\\d+)(.*)");

  /** Bare numbers may be ranks, ports or process ids, but those are not padded so far. */
  private static final Pattern PADDED = Pattern.compile("0\\d{3,}");

  private RunSeries() {}

  /** The first entry that keeps the others from being a series. */
  static Optional<Path> strayAmong(List<Path> entries) {
    return entries.stream()
        .filter(entry -> isOne(List.of(entry)))
        .findFirst()
        .flatMap(run -> entries.stream().filter(it -> !isOne(List.of(run, it))).findFirst());
  }

  /** Whether all have one name but for the run's number. */
  static boolean isOne(List<Path> entries) {
    var patterns = new HashSet<List<String>>();
    boolean saysRuns = false;
    for (Path entry : entries) {
      Matcher name = NUMBERED.matcher(RunCopies.stemOf(entry.getFileName().toString()));
      if (!name.matches()) {
        return false;
      }
      patterns.add(List.of(name.group(1), name.group(3)));
      saysRuns |= name.group(1).length() > 1 || PADDED.matcher(name.group(2)).matches();
    }
    return saysRuns && patterns.size() == 1;
  }
}
