package io.cutcheck.trace.discovery;

import io.cutcheck.trace.IgnoredFiles;
import io.cutcheck.trace.Limits;
import io.cutcheck.trace.RejectedRun;
import io.cutcheck.trace.RunSource;
import io.cutcheck.trace.Traces;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.regex.Pattern;

/**
 * Finds the runs of a list that are another one in a second form: a link to it, a tar or a backup.
 * Each would count towards a whole batch. Equal logs alone make no copy, as two seeds can give
 * them.
 */
public final class RunCopies {
  private static final Pattern SUFFIXES =
      Pattern.compile(
          "(?i)(?<=.)(\\.(tar|tgz|tzst|zip)(\\..*)?|[._-](bak|backup|old|orig|copy))+$");

  private record Listed(Path path, Path real, String name, boolean isLink) {
    static final Comparator<Listed> ORIGINAL_FIRST =
        Comparator.comparing(Listed::isLink).thenComparing(run -> run.name().length());

    static Listed of(Path path) throws IOException {
      Path real = Files.exists(path) ? path.toRealPath() : path.toAbsolutePath();
      return new Listed(path, real, RunSource.of(path).name(), Files.isSymbolicLink(path));
    }
  }

  private RunCopies() {}

  /** A run's name without what only tells its form, such as {@code .tar}. */
  public static String stemOf(String name) {
    return SUFFIXES.matcher(name).replaceFirst("");
  }

  /**
   * Each copy with its original. One that can't be read is no copy, so that it is rejected.
   *
   * @throws AmbiguousRuns if two in one folder are named like copies, but differ
   */
  public static Map<Path, Path> among(List<Path> paths, IgnoredFiles ignored)
      throws IOException, AmbiguousRuns {
    var runs = new ArrayList<Listed>();
    for (Path path : paths) {
      runs.add(Listed.of(path));
    }
    runs.sort(Listed.ORIGINAL_FIRST);
    var byPlace = new HashMap<Path, Listed>();
    var byStem = new HashMap<String, List<Listed>>();
    var copies = new LinkedHashMap<Path, Path>();
    for (Listed run : runs) {
      Listed original = byPlace.putIfAbsent(run.real(), run);
      if (original == null) {
        byStem.computeIfAbsent(stemOf(run.name()), _ -> new ArrayList<>()).add(run);
      } else if (!original.name().equals(run.name())) {
        copies.put(run.path(), original.path());
      }
    }
    for (List<Listed> alike : byStem.values()) {
      // A cluster counts one name once.
      if (alike.stream().anyMatch(run -> !run.name().equals(alike.getFirst().name()))) {
        compare(alike, ignored, copies);
      }
    }
    return copies;
  }

  private static void compare(List<Listed> alike, IgnoredFiles ignored, Map<Path, Path> copies)
      throws AmbiguousRuns {
    var byContent = new HashMap<List<?>, Listed>();
    var byFolder = new HashMap<Path, Listed>();
    for (Listed run : alike) {
      Optional<List<?>> content = contentOf(RunSource.of(run.path()).ignoring(ignored));
      if (content.isEmpty()) {
        continue;
      }
      if (byContent.putIfAbsent(content.get(), run) instanceof Listed original) {
        copies.put(run.path(), original.path());
      } else if (byFolder.putIfAbsent(run.real().getParent(), run) instanceof Listed other) {
        throw new AmbiguousRuns(
            "%s and %s are named like one run, but their files differ: remove the stale one, or rename it if they are two runs"
                .formatted(other.path(), run.path()));
      }
    }
  }

  static Optional<List<?>> contentOf(RunSource source) {
    try {
      return Optional.of(
          List.of(
              Traces.digest(source, Limits.DEFAULT), Traces.besideLogs(source, Limits.DEFAULT)));
    } catch (IOException | RejectedRun _) {
      return Optional.empty(); // Its upload tells what is wrong.
    }
  }
}
