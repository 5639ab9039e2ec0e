package io.cutcheck.cluster;

import io.cutcheck.cluster.common.FatalErrors;
import io.cutcheck.cluster.store.RunStore;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.time.Duration;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Notices that the node's disk hangs or fails. ZooKeeper's heartbeats need no disk, so such a node
 * would keep its session, and with it jobs that it can't finish.
 *
 * <p>One thread syncs a byte again and again, in each folder that the store writes to, and another
 * counts the seconds for which it has not succeeded. They are threads of the operating system,
 * since calls that hang use up the carriers of virtual ones. Seconds are counted and not read off a
 * clock, so a pause of the whole process is not taken for a hang. A full disk is not this class's
 * concern: such a node still serves what it has.
 */
final class DiskWatchdog implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(DiskWatchdog.class);
  private static final Duration TICK = Duration.ofSeconds(1);
  private static final Duration BETWEEN_PROBES = Duration.ofSeconds(2);

  /** Far more than an overloaded disk takes to sync one byte. */
  private static final int HUNG_AFTER_TICKS = 15;

  private static final long FULL_BELOW_BYTES = 1 << 20;
  private static final String HANGS = "this node's disk hangs";

  private final Path file;
  private final RunStore store;
  private final Consumer<Boolean> onChange;
  private final AtomicInteger ticksSinceAnswer = new AtomicInteger();
  private final Thread prober =
      Thread.ofPlatform()
          .name("disk probe")
          .daemon()
          .uncaughtExceptionHandler(FatalErrors::lost)
          .unstarted(FatalErrors.outlastingFullHeap(this::probe));
  private final Thread counter =
      Thread.ofPlatform()
          .name("disk watchdog")
          .daemon()
          .uncaughtExceptionHandler(FatalErrors::lost)
          .unstarted(FatalErrors.outlastingFullHeap(this::count));
  private volatile String lastFailure;
  private volatile String fault;

  /** {@code onChange} hears whether the disk works, and must not use it. */
  DiskWatchdog(Path file, RunStore store, Consumer<Boolean> onChange) {
    this.store = store;
    this.file = file;
    this.onChange = onChange;
  }

  void start() {
    prober.start();
    counter.start();
  }

  /** What is wrong with the disk. */
  Optional<String> fault() {
    return Optional.ofNullable(fault);
  }

  private void probe() {
    do {
      try {
        syncAByte(file, StandardOpenOption.WRITE);
        for (Path folder : store.writtenFolders()) {
          syncAByte(folder.resolve(".cutcheck-probe"), StandardOpenOption.DELETE_ON_CLOSE);
          if (lastFailure == null && fault == null) {
            ticksSinceAnswer.set(0); // Slow syncs must not add up to a hang.
          }
        }
        lastFailure = null;
        ticksSinceAnswer.set(0);
      } catch (IOException e) {
        lastFailure = "this node can't write to its folder (" + e + "). Mend that, or restart it";
      }
    } while (pause(BETWEEN_PROBES));
  }

  private void syncAByte(Path target, StandardOpenOption option) throws IOException {
    try (var channel =
        FileChannel.open(target, StandardOpenOption.CREATE, StandardOpenOption.WRITE, option)) {
      channel.write(ByteBuffer.allocate(1));
      channel.force(false);
    } catch (IOException e) {
      if (!String.valueOf(e.getMessage()).matches(".*(No space left|quota exceeded).*")
          && Files.getFileStore(target.getParent()).getUsableSpace() >= FULL_BELOW_BYTES) {
        throw e;
      }
    }
  }

  private void count() {
    int lateTicks = 0;
    while (pause(TICK)) {
      // A call that was under way during a pause of the process ends before the third tick.
      lateTicks =
          store.scratch().activity().isLateBy(TICK.multipliedBy(HUNG_AFTER_TICKS))
              ? lateTicks + 1
              : 0;
      boolean worked = fault == null;
      boolean works = ticksSinceAnswer.incrementAndGet() <= HUNG_AFTER_TICKS && lateTicks <= 2;
      fault = works ? null : Objects.requireNonNullElse(lastFailure, HANGS);
      if (works != worked) {
        onChange.accept(works);
        // This comes last, since the log may be on the same disk.
        LOG.warn(works ? "the disk works again" : "this node leaves the cluster: " + fault);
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
