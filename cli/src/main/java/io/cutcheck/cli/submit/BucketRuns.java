package io.cutcheck.cli.submit;

import io.cutcheck.cli.UsageError;
import io.cutcheck.cluster.client.ClusterClient;
import io.cutcheck.cluster.common.S3Location;
import io.cutcheck.trace.discovery.RunCopies;
import java.io.IOException;
import java.nio.file.FileSystems;
import java.nio.file.Path;
import java.nio.file.PathMatcher;
import java.util.HashMap;
import java.util.List;

/** Turns an argument such as {@code s3://logs/night/seed-*} into the runs that it names. */
final class BucketRuns {
  private BucketRuns() {}

  /** A batch would count a run and its tar as two, and only the cluster can read them. */
  static void requireNoCopies(List<S3Location> runs) {
    var byStem = new HashMap<String, S3Location>();
    for (S3Location run : runs) {
      S3Location other = byStem.putIfAbsent(RunCopies.stemOf(run.name()), run);
      if (other != null && !other.name().equals(run.name())) {
        throw new UsageError(
            "cutcheck: %s and %s are named like one run: give a pattern that matches one of them, or rename one if they are two runs"
                .formatted(other, run));
      }
    }
  }

  /** No shell can expand a pattern in a bucket, so the cluster lists the folder. */
  static List<S3Location> expand(String argument, ClusterClient cluster)
      throws IOException, InterruptedException {
    try {
      S3Location location = S3Location.parse(argument);
      if (!location.name().matches(".*[*?\\[{].*")) {
        return List.of(location);
      }
      PathMatcher pattern = FileSystems.getDefault().getPathMatcher("glob:" + location.name());
      return cluster.listSource(location.parent()).stream()
          .map(entry -> entry.replaceFirst("/$", ""))
          .filter(name -> pattern.matches(Path.of(name)))
          .map(location.parent()::child)
          .toList();

    } catch (IllegalArgumentException e) {
      throw new UsageError("cutcheck: " + e.getMessage());
    }
  }
}
