package io.cutcheck.previous.simulation;

import io.cutcheck.cluster.common.Clock;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.TreeSet;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.Executor;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.BooleanSupplier;
import java.util.random.RandomGenerator;

/**
 * Runs virtual threads one at a time in a seeded order, and advances time when all of them wait.
 */
final class VirtualTimeScheduler implements Clock {
  private static final Instant EPOCH = Instant.parse("2030-01-01T00:00:00Z");
  private static final long FOREVER_NANOS = Duration.ofDays(10_000).toNanos();

  /** A contended monitor is handed over by a thread of the JVM, which takes real time. */
  private static final Duration DEADLOCK_AFTER = Duration.ofSeconds(20);

  private record Timer(long atNanos, long number, Runnable action) {}

  private final RandomGenerator random;
  private final BlockingQueue<Runnable> woken = new LinkedBlockingQueue<>();
  private final List<Runnable> runnable = new ArrayList<>();
  private final TreeSet<Timer> timers =
      new TreeSet<>(Comparator.comparingLong(Timer::atNanos).thenComparingLong(Timer::number));
  private long nowNanos;
  private long timersMade;

  VirtualTimeScheduler(RandomGenerator random) {
    this.random = random;
  }

  /** The JDK has no public way to give virtual threads a scheduler. Its own tests use this one. */
  static Thread.Builder.OfVirtual threadsRunBy(Executor scheduler) {
    try {
      var constructor =
          Class.forName("java.lang.ThreadBuilders$VirtualThreadBuilder")
              .getDeclaredConstructor(Executor.class);
      constructor.setAccessible(true);
      return (Thread.Builder.OfVirtual) constructor.newInstance(scheduler);
    } catch (ReflectiveOperationException e) {
      throw new IllegalStateException("this JDK builds virtual threads in another way", e);
    }
  }

  void execute(Runnable step) {
    woken.add(step);
  }

  void runUntil(BooleanSupplier done) throws InterruptedException {
    while (!done.getAsBoolean()) {
      woken.drainTo(runnable);
      if (!runnable.isEmpty()) {
        runnable.remove(random.nextInt(runnable.size())).run();
      } else if (!timers.isEmpty()) {
        Timer next = timers.removeFirst();
        nowNanos = next.atNanos();
        next.action().run();
      } else {
        runnable.add(
            Objects.requireNonNull(
                Clock.SYSTEM.await(DEADLOCK_AFTER, woken::poll),
                "a deadlock: every thread waits, and no timer is set"));
      }
    }
  }

  /** Runs the action on the scheduler's thread after the delay. The result cancels it. */
  Runnable after(Duration delay, Runnable action) {
    long nanos = Math.max(0, TimeUnit.NANOSECONDS.convert(delay));
    if (nanos >= FOREVER_NANOS) {
      return () -> {};
    }
    var timer = new Timer(nowNanos + nanos, timersMade++, action);
    timers.add(timer);
    return () -> timers.remove(timer);
  }

  @Override
  public long nanoTime() {
    return nowNanos;
  }

  @Override
  public Instant now() {
    return EPOCH.plusNanos(nowNanos);
  }

  @Override
  public void sleep(Duration time) throws InterruptedException {
    var over = new CountDownLatch(1);
    Runnable cancel = after(time, over::countDown);
    try {
      over.await();
    } finally {
      cancel.run();
    }
  }

  /** Waits without a limit, and is interrupted by a timer when the virtual time is up. */
  @Override
  public <T> T await(Duration limit, TimedWait<T> wait) throws InterruptedException {
    Thread waiter = Thread.currentThread();
    var timedOut = new AtomicBoolean();
    Runnable cancel =
        after(
            limit,
            () -> {
              if (!waiter.isInterrupted()) {
                timedOut.set(true);
                waiter.interrupt();
              }
            });
    try {
      return wait.upTo(FOREVER_NANOS, TimeUnit.NANOSECONDS);
    } catch (InterruptedException e) {
      if (!timedOut.getAndSet(false)) {
        throw e;
      }
      return wait.upTo(0, TimeUnit.NANOSECONDS);
    } finally {
      cancel.run();
      if (timedOut.get()) {
        Thread
            .interrupted(); // A paused thread's wait can succeed and time out before it runs again.
      }
    }
  }
}
