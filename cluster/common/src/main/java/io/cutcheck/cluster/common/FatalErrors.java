package io.cutcheck.cluster.common;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.FileDescriptor;
import java.io.FileOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.util.concurrent.locks.LockSupport;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Ends a node's process when it has lost something without which it would stay up and be useless.
 * The cluster bears a crash, and whatever started the node starts it again. Until it is {@linkplain
 * #arm armed} it only logs, so that a node may run inside another program.
 */
public final class FatalErrors {
  private static final Logger LOG = LoggerFactory.getLogger(FatalErrors.class);
  private static final int INTERNAL_ERROR = 4;
  private static final long PAUSE_NANOS = 200_000_000;

  // These are made in advance, since there may be no heap left when they are needed.
  private static final Runtime RUNTIME = Runtime.getRuntime();
  private static final OutputStream ERRORS = new FileOutputStream(FileDescriptor.err);
  private static final byte[] LAST_WORDS =
      "cutcheck: this node can't go on, and exits; start it again\n".getBytes(UTF_8);

  private static volatile boolean armed;

  private FatalErrors() {}

  /** From now on, an {@link Error} that ends any thread ends the process too. */
  public static void arm() {
    armed = true;
    // Halting takes classes that can't be loaded without heap. This loads them.
    RUNTIME.removeShutdownHook(new Thread());
    LockSupport.parkNanos(0);
    Thread.setDefaultUncaughtExceptionHandler(FatalErrors::uncaught);
  }

  /** The handler for a thread that the node can't do without, whatever has ended it. */
  public static void lost(Thread thread, Throwable failure) {
    try {
      LOG.error("the node can't do without its thread {}", thread.getName(), failure);
    } finally {
      haltIfArmed();
    }
  }

  /**
   * The same loop, begun again if it finds the heap full. A thread that wakes all the time is
   * struck by most shortages, which are another's and soon pass. If one does not, or has done harm,
   * the node's watchdog of the heap ends the process.
   */
  public static Runnable outlastingFullHeap(Runnable loop) {
    return () -> {
      while (true) {
        try {
          loop.run();
          return;
        } catch (OutOfMemoryError e) {
          LockSupport.parkNanos(PAUSE_NANOS);
        }
      }
    };
  }

  /** For a failure that was caught. A class that has failed to initialise never works again. */
  public static void requireRecoverable(Throwable failure) {
    if (failure instanceof NoClassDefFoundError) {
      lost(Thread.currentThread(), failure);
    }
  }

  static void uncaught(Thread thread, Throwable failure) {
    boolean harmless = false;
    try {
      LOG.error("{} failed", thread.getName(), failure);
      harmless = failure instanceof Exception;
    } finally {
      if (!harmless) {
        haltIfArmed();
      }
    }
  }

  /** No shutdown hook runs, since it would need what was lost. */
  private static void haltIfArmed() {
    if (armed) {
      try {
        ERRORS.write(LAST_WORDS);
      } catch (IOException e) {
        LOG.debug("standard error is closed", e);
      } finally {
        RUNTIME.halt(INTERNAL_ERROR);
      }
    }
  }
}
