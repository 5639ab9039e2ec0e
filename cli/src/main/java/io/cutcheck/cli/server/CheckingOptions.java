package io.cutcheck.cli.server;

import io.cutcheck.check.CheckOptions;
import io.cutcheck.cli.options.DurationConverter;
import io.cutcheck.cluster.common.CrashPoint;
import io.cutcheck.cluster.common.InjectedFailure;
import io.cutcheck.cluster.queue.WithheldJobs;
import io.cutcheck.cluster.search.SearchSettings;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Optional;
import picocli.CommandLine.Option;

/** How a node or a worker checks runs. */
final class CheckingOptions {
  private static final String DEFAULT = " (default: ${DEFAULT-VALUE}).";

  /** A call that waits for a slow disk keeps its carrier, so one core needs more than one. */
  private static final String CARRIERS = "jdk.virtualThreadScheduler.parallelism";

  @Option(names = "--cores", paramLabel = "N", description = "Runs to check at once" + DEFAULT)
  private int cores = Runtime.getRuntime().availableProcessors();

  @Option(
      names = "--memory",
      paramLabel = "MIB",
      description = "Heap that checks may use between them (default: three quarters of it).")
  private long memoryMib = (Runtime.getRuntime().maxMemory() >> 20) * 3 / 4;

  @Option(
      names = "--certify",
      negatable = true,
      fallbackValue = "true",
      description =
          "Have the independent checker confirm every verdict, as by default. With --no-certify it"
              + " checks only witnesses.")
  private boolean certify = CheckOptions.DEFAULT.certify();

  @Option(
      names = "--checkpoint-every",
      paramLabel = "TIME",
      defaultValue = "5s",
      converter = DurationConverter.class,
      description = "How much of a long search a crash may cost" + DEFAULT)
  private Duration checkpointEvery;

  // Gains faults at chosen units of a search (not measured). Off because it breaks the node on
  // purpose. Give it only in fault tests. See journal/spreading-a-search.md for what those test.
  @Option(names = "--unit-traps", hidden = true)
  private Optional<Path> failpoints = Optional.empty();

  int cores() {
    return cores;
  }

  long memoryBytes() {
    return memoryMib << 20;
  }

  CheckOptions options() {
    return CheckOptions.DEFAULT.withCertify(certify);
  }

  SearchSettings search() {
    return new SearchSettings(checkpointEvery, failpoints);
  }

  /** Sets up the JVM for serving. It must come before the first virtual thread. */
  void prepareProcess() {
    System.getProperties().putIfAbsent(CARRIERS, "" + Math.max(32, cores));
    System.getProperties().putIfAbsent("http.maxConnections", "32");
    // By default an idle connection is kept for 5 s, so most calls to a peer began with a
    // handshake.
    System.getProperties().putIfAbsent("http.keepAlive.time.server", "25");
    // These gain a crash at an exact step, and a question that fails (not measured). Off because
    // they break the node on purpose. Set them only in fault tests. See journal/faults.md.
    Optional.ofNullable(System.getenv("CUTCHECK_CRASH_AT")).ifPresent(CrashPoint::arm);
    Optional.ofNullable(System.getenv("CUTCHECK_FAIL_QUESTION")).ifPresent(InjectedFailure::arm);
    Optional.ofNullable(System.getenv("CUTCHECK_NO_JOBS_WHILE")).ifPresent(WithheldJobs::arm);
  }
}
