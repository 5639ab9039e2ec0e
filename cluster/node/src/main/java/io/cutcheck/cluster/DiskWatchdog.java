package io.cutcheck.cluster;

import io.cutcheck.cluster.common.Vitals;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.time.Duration;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Notices that the node's disk hangs. ZooKeeper's heartbeats need no disk, so such a node would
 * keep its session, and with it jobs that it can't finish.
 *
 * <p>One thread syncs a byte again and again, and another counts the seconds for which it has not
 * returned. They are threads of the operating system, since calls that hang use up the carriers of
 * virtual ones. Seconds are counted and not read off a clock, so a pause of the whole process is
 * not taken for a hang. A disk that fails at once is not this class's concern: its callers see
 * that.
 */
final class DiskWatchdog implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(DiskWatchdog.class);
  private static final Duration TICK = Duration.ofSeconds(1);
  private static final Duration BETWEEN_PROBES = Duration.ofSeconds(2);

  /** Far more than an overloaded disk takes to sync one byte. */
  private static final int HUNG_AFTER_TICKS = 15;

  private final Path file;
  private final Consumer<Boolean> onChange;
  private final AtomicInteger ticksSinceAnswer = new AtomicInteger();
  private final Thread prober =
      Thread.ofPlatform()
          .name("disk probe")
          .daemon()
          .uncaughtExceptionHandler(Vitals::lost)
          .unstarted(this::probe);
  private final Thread counter =
      Thread.ofPlatform()
          .name("disk watchdog")
          .daemon()
          .uncaughtExceptionHandler(Vitals::lost)
          .unstarted(this::count);
  private volatile boolean hung;

  /** {@code onChange} hears whether the disk works, and must not use it. */
  DiskWatchdog(Path file, Consumer<Boolean> onChange) {
    this.file = file;
    this.onChange = onChange;
  }

  void start() {
    prober.start();
    counter.start();
  }

  boolean isHung() {
    return hung;
  }

  private void probe() {
    do {
      try (var channel =
          FileChannel.open(file, StandardOpenOption.CREATE, StandardOpenOption.WRITE)) {
        channel.write(ByteBuffer.allocate(1));
        channel.force(false);
      } catch (IOException e) {
        LOG.debug("the disk answers with a failure", e);
      }
      ticksSinceAnswer.set(0);
    } while (pause(BETWEEN_PROBES));
  }

  private void count() {
    while (pause(TICK)) {
      if (hung != ticksSinceAnswer.incrementAndGet() > HUNG_AFTER_TICKS) {
        hung = !hung;
        onChange.accept(!hung);
        // This comes last, since the log may be on the same disk.
        LOG.warn(hung ? "the disk hangs, so this node leaves the cluster" : "the disk works again");
      }
    }
  }

  /** False if the watchdog was closed. */
  private static boolean pause(Duration time) {
    try {
      Thread.sleep(time);
      return true;
    } catch (InterruptedException closed) {
      return false;
    }
  }

  @Override
  public void close() {
    counter.interrupt();
    prober.interrupt();
  }
}
