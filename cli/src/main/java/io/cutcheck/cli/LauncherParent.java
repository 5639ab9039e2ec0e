package io.cutcheck.cli;

import java.time.Duration;
import java.util.Optional;
import java.util.concurrent.locks.LockSupport;

/**
 * The launcher, where it waits for this process. A JVM that fails exits with 1 or 3, as verdicts
 * do, so the program's own codes are moved out of the way, and the launcher moves them back.
 */
final class LauncherParent {
  private static final int CODE_OFFSET = 100;
  private static final Duration PAUSE = Duration.ofMillis(100);

  /** Null if no launcher waits. */
  private static final Long PID = Long.getLong("cutcheck.parent");

  private LauncherParent() {}

  static int exitCode(int own) {
    return PID == null ? own : CODE_OFFSET + own;
  }

  /** The launcher passes on every signal but SIGKILL. */
  static void haltOnceItIsKilled() {
    if (PID != null) {
      Thread.ofPlatform().daemon().name("launcher-watch").start(LauncherParent::watch);
    }
  }

  private static void watch() {
    // A wrapper of "java" may stand between the two, and then there is nothing to watch.
    if (!hasAnotherParent() || ProcessHandle.of(PID).isEmpty()) {
      while (!hasAnotherParent()) {
        LockSupport.parkNanos(PAUSE.toNanos());
      }
      Runtime.getRuntime().halt(exitCode(ExitCode.FAILED.number()));
    }
  }

  /** A parent that can't be looked up, for lack of files or memory, may still be the launcher. */
  private static boolean hasAnotherParent() {
    try {
      Optional<ProcessHandle> parent = ProcessHandle.current().parent();
      return parent.isPresent() && parent.get().pid() != PID;
    } catch (OutOfMemoryError _) {
      return false;
    }
  }
}
