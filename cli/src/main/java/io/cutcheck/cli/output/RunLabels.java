package io.cutcheck.cli.output;

import io.cutcheck.query.Rejection;
import io.cutcheck.query.Report;
import io.cutcheck.query.RunResult;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;

/**
 * Tells a command's runs apart. A run goes by its own name, unless another has that too, as {@code
 * seed-1/logs} and {@code seed-2/logs} do. Then it goes by the shortest end of its path that
 * differs.
 */
public final class RunLabels {
  /** Null where the run's own name will do. */
  private final String[] labels;

  private int next;

  private RunLabels(int runs) {
    labels = new String[runs];
  }

  /** A path is null if that run is not on this machine. */
  public static RunLabels of(List<Path> paths) {
    var all = new RunLabels(paths.size());
    List<Path> whole =
        paths.stream().map(it -> it == null ? null : it.toAbsolutePath().normalize()).toList();
    all.distinguish(
        whole,
        IntStream.range(0, paths.size()).filter(at -> whole.get(at) != null).boxed().toList(),
        1);
    return all;
  }

  private void distinguish(List<Path> paths, List<Integer> alike, int parts) {
    Map<String, List<Integer>> byEnd = new HashMap<>();
    alike.forEach(
        at -> byEnd.computeIfAbsent(end(paths.get(at), parts), _ -> new ArrayList<>()).add(at));
    byEnd.forEach(
        (end, same) -> {
          if (same.stream().map(paths::get).distinct().count() > 1) {
            distinguish(paths, same, parts + 1);
            return;
          }
          labels[same.getFirst()] = parts == 1 ? null : end;
          for (int again = 1; again < same.size(); again++) {
            labels[same.get(again)] = end + " (" + (again + 1) + ")";
          }
        });
  }

  private static String end(Path path, int parts) {
    int count = path.getNameCount();
    return parts > count ? path.toString() : path.subpath(count - parts, count).toString();
  }

  int size() {
    return labels.length;
  }

  /** The label of the next run, which has this name. */
  public String next(String name) {
    String label = labels[next++];
    return label == null ? name : label;
  }

  RunResult next(RunResult result) {
    String label = next(result.run());
    return switch (result) {
      case Report report -> report.withRun(label);
      case Rejection rejection -> new Rejection(label, rejection.problems());
    };
  }
}
