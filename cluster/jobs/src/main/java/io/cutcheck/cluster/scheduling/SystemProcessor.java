package io.cutcheck.cluster.scheduling;

import static java.lang.foreign.ValueLayout.JAVA_INT;

import com.sun.management.OperatingSystemMXBean;
import io.cutcheck.query.meter.SafePoint;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.invoke.MethodHandle;
import java.lang.management.ManagementFactory;
import java.lang.management.ThreadMXBean;
import java.time.Duration;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.LongSupplier;
import org.slf4j.LoggerFactory;

/**
 * Runs work on threads of the operating system. On Linux each lowers its own priority, which Java's
 * thread priorities don't do, so that on a single core ZooKeeper and the HTTP server still run at
 * once.
 */
final class SystemProcessor implements Processor {
  private static final long STACK_BYTES = 16 << 20;
  private static final MethodHandle GETTID = function("gettid", FunctionDescriptor.of(JAVA_INT));
  private static final MethodHandle SETPRIORITY =
      function("setpriority", FunctionDescriptor.of(JAVA_INT, JAVA_INT, JAVA_INT, JAVA_INT));

  private static final OperatingSystemMXBean SYSTEM_BEAN =
      ManagementFactory.getPlatformMXBean(OperatingSystemMXBean.class);

  private static final ThreadMXBean THREADS = ManagementFactory.getThreadMXBean();

  private final Set<Long> workers = ConcurrentHashMap.newKeySet();
  private final AtomicLong endedWorkersNanos = new AtomicLong();
  private final HeapBrake brake = new HeapBrake();

  /**
   * By niceness, which a thread can't lower again. A new thread for each small run would add a
   * fifth to its questions. The permits bound how many there are.
   */
  private final Map<Integer, Executor> pools = new ConcurrentHashMap<>();

  private final int favour;

  /**
   * @param favour is taken off every niceness
   */
  SystemProcessor(int favour) {
    this.favour = favour;
  }

  @Override
  public void start(Runnable work, int niceness) {
    pools.computeIfAbsent(niceness - favour, this::newPool).execute(work);
  }

  private Executor newPool(int niceness) {
    return Executors.newCachedThreadPool(
        loop ->
            Thread.ofPlatform()
                .name("worker")
                .daemon()
                .stackSize(STACK_BYTES)
                .unstarted(
                    () -> {
                      lowerPriority(niceness);
                      workers.add(Thread.currentThread().threadId());
                      try {
                        loop.run();
                      } finally {
                        workers.remove(Thread.currentThread().threadId());
                        endedWorkersNanos.addAndGet(THREADS.getCurrentThreadCpuTime());
                      }
                    }));
  }

  @Override
  public SafePoint safePoint(Permit permit) {
    // An upload's reader has a reserve of its own, and knows what to make of its loss.
    return () -> {
      permit.reach();
      if (!permit.acknowledges) {
        brake.requireRoom();
      }
    };
  }

  /** Its MiB. */
  @Override
  public long cost(long traceBytes) {
    return 1 + (traceBytes >> 20);
  }

  @Override
  public Duration timeGiven() {
    return Duration.ofNanos(SYSTEM_BEAN.getProcessCpuTime());
  }

  @Override
  public Optional<LongSupplier> clockOfThisThread() {
    long thread = Thread.currentThread().threadId();
    return THREADS.isThreadCpuTimeSupported()
        ? Optional.of(() -> THREADS.getThreadCpuTime(thread))
        : Optional.empty();
  }

  @Override
  public Duration timeServing() {
    long working =
        workers.stream().mapToLong(id -> Math.max(0, THREADS.getThreadCpuTime(id))).sum();
    return timeGiven()
        .minusNanos(working + endedWorkersNanos.get())
        .dividedBy(Runtime.getRuntime().availableProcessors());
  }

  private static void lowerPriority(int niceness) {
    if (GETTID != null && SETPRIORITY != null) {
      try {
        SETPRIORITY.invokeWithArguments(0, GETTID.invokeWithArguments(), niceness);
      } catch (Throwable e) {
        LoggerFactory.getLogger(SystemProcessor.class).debug("can't set a thread's priority", e);
      }
    }
  }

  @SuppressWarnings("restricted")
  private static MethodHandle function(String name, FunctionDescriptor signature) {
    if (!System.getProperty("os.name").equals("Linux")) {
      return null;
    }
    Linker linker = Linker.nativeLinker();
    return linker
        .defaultLookup()
        .find(name)
        .map(f -> linker.downcallHandle(f, signature))
        .orElse(null);
  }
}
