package io.cutcheck.cluster.queue;

import java.nio.file.Files;
import java.nio.file.Path;

/**
 * Lets a fault test choose the machine that gets a job. With {@code CUTCHECK_NO_JOBS_WHILE=FILE}, a
 * node or a worker takes none for as long as that file exists.
 */
public final class WithheldJobs {
  private static volatile Path marker;

  private WithheldJobs() {}

  public static void arm(String file) {
    marker = Path.of(file);
  }

  static boolean now() {
    return marker != null && Files.exists(marker);
  }
}
