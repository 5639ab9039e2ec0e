package io.cutcheck.cli.submit;

import io.cutcheck.cli.TextFormat;
import io.cutcheck.cli.UsageError;
import io.cutcheck.cli.options.InputFiles;
import io.cutcheck.trace.IgnoredFiles;
import io.cutcheck.trace.discovery.AmbiguousRuns;
import io.cutcheck.trace.discovery.FolderOfRuns;
import io.cutcheck.trace.discovery.RunCopies;
import java.io.IOException;
import java.io.PrintWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/** Turns the arguments of {@code submit} that are on this machine into the runs that they name. */
final class LocalRuns {
  private LocalRuns() {}

  /**
   * By argument.
   *
   * @param counted whether the runs join a batch. If not, those named one by one are all kept, as
   *     {@code check} keeps them
   */
  static Map<String, List<Path>> find(
      List<String> arguments, boolean counted, IgnoredFiles ignored, PrintWriter err)
      throws IOException {
    try {
      var found = new LinkedHashMap<String, List<Path>>();
      for (String argument : arguments) {
        found.put(argument, expand(Path.of(argument), counted));
      }
      Map<Path, Path> copies =
          counted || found.keySet().stream().anyMatch(it -> isFolderOfRuns(it, found.get(it)))
              ? RunCopies.among(found.values().stream().flatMap(List::stream).toList(), ignored)
              : Map.of();
      copies.forEach((copy, run) -> tell(err, copy + " is left out: it is the same run as " + run));
      found.replaceAll((_, runs) -> runs.stream().filter(it -> !copies.containsKey(it)).toList());
      found.forEach(
          (argument, runs) -> {
            if (isFolderOfRuns(argument, runs)) {
              tell(err, argument + " has " + TextFormat.count(runs.size(), "run"));
            }
          });
      return found;
    } catch (AmbiguousRuns e) {
      throw new UsageError("cutcheck: " + e.getMessage());
    }
  }

  private static List<Path> expand(Path argument, boolean counted)
      throws IOException, AmbiguousRuns {
    // No command line has room for a farm's runs.
    if (argument.endsWith("*") && !Files.exists(argument)) {
      List<Path> runs = FolderOfRuns.everyRunIn(argument.resolveSibling(""));
      if (runs.isEmpty() && !counted) {
        throw new UsageError("cutcheck: nothing matches " + argument);
      }
      return runs.isEmpty() ? List.of(argument) : runs;
    }
    // A batch must hear of a run that is missing, lest it pass without it.
    if (!counted) {
      InputFiles.run(argument);
    }
    List<Path> inside = FolderOfRuns.runsIn(argument);
    return inside.isEmpty() ? List.of(argument) : inside;
  }

  private static boolean isFolderOfRuns(String argument, List<Path> runs) {
    return !runs.stream().allMatch(Path.of(argument)::equals);
  }

  private static void tell(PrintWriter err, String line) {
    err.println(TextFormat.printable("cutcheck: " + line));
  }
}
