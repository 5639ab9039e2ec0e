package io.cutcheck.trace;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.util.HashSet;
import java.util.List;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;

/**
 * Tells whether folders whose logs have the same names are runs. The hosts of one run look the same
 * if each writes {@code app.jsonl}, and checked one by one they would hide a bug across hosts. So
 * runs must show a sign of being whole.
 */
final class RunsOrHosts {
  private static final Pattern RUN_NUMBER = Pattern.compile("(?i)(?<![a-z])(seed|run)[-_=.]?\\d+");

  /** Also within a word, as in datanode1; but not in ghost, replication, or a size like 5nodes. */
  private static final Pattern MACHINE =
      Pattern.compile(
          "(?i)(?!(?<=\\d[-_]?)(host|node|server|machine|replica)s)"
              + "((?<!(?<![a-z])g)host|node|server|machine|replica(?!t))"
              + "|(?<![a-z])(pod|vm|ip)(?![a-z])|^\\d+(\\.\\d+){3}");

  private static final Pattern DESTINATION = Pattern.compile("\"to\"\\s*:\\s*\"([^\"]{1,128})\"");

  private static final int MOST_RUNS_READ = 16;
  private static final int MOST_BYTES_A_LOG = 1 << 18;

  private RunsOrHosts() {}

  static boolean areRuns(List<Path> folders) {
    if (areNumberedAsRuns(folders)) {
      return true;
    }
    return stemsOf(folders).stream().noneMatch(MACHINE.asPredicate())
        && folders.stream().limit(MOST_RUNS_READ).anyMatch(RunsOrHosts::looksWhole);
  }

  /** Two with one number, as {@code run-7-east} and {@code run-7-west}, may be parts of it. */
  static boolean areNumberedAsRuns(List<Path> runs) {
    var seen = new HashSet<List<String>>();
    for (String name : stemsOf(runs)) {
      List<String> numbers = RUN_NUMBER.matcher(name).results().map(MatchResult::group).toList();
      if (!numbers.isEmpty() && !seen.add(numbers)) {
        return false;
      }
    }
    return seen.size() > 1;
  }

  private static List<String> stemsOf(List<Path> runs) {
    return runs.stream()
        .map(it -> RunCopies.stemOf(it.getFileName().toString()))
        .distinct()
        .toList();
  }

  /** Whether it has a manifest, or one of its processes sends to another. */
  private static boolean looksWhole(Path run) {
    try (var files = RunFiles.open(RunSource.of(run), Limits.DEFAULT);
        var input = files.newInput()) {
      if (files.manifest() != null) {
        return true;
      }
      List<String> processes = files.logs().stream().map(RunFiles.Log::process).toList();
      byte[] start = new byte[MOST_BYTES_A_LOG];
      for (RunFiles.Log log : files.logs()) {
        input.start(log);
        String text = new String(start, 0, input.read(start, 0, start.length), ISO_8859_1);
        var destinations = DESTINATION.matcher(text).results().map(to -> to.group(1));
        if (destinations.anyMatch(to -> !to.equals(log.process()) && processes.contains(to))) {
          return true;
        }
      }
      return false;
    } catch (IOException | UncheckedIOException | RejectedRun | BadLogException _) {
      return false;
    }
  }
}
