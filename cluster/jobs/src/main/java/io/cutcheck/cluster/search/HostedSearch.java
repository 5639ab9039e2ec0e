package io.cutcheck.cluster.search;

import io.cutcheck.cluster.catalog.check.CheckId;
import io.cutcheck.cluster.common.BackgroundTasks;
import io.cutcheck.cluster.common.Clock;
import java.io.IOException;
import java.time.Duration;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;

/** One search at its host: who helps with it, and which units they have. */
final class HostedSearch {
  private static final Duration FOR_A_UNIT = Duration.ofMillis(500);
  private static final Duration FOR_AN_OUTCOME = Duration.ofSeconds(10);
  private static final Duration HELPERS_SILENCE = Duration.ofSeconds(3);
  private static final int MOST_HELPERS = 1000;

  private record Helper(int cores, long heardAtNanos) {}

  final CheckId job;
  private final String host;
  private final SearchInvitation invitation;
  private final PendingUnits units;
  private final Clock clock;
  private final Map<Long, Helper> helpers = new ConcurrentHashMap<>();
  private final Map<Long, PendingUnits.Entry> out = new ConcurrentHashMap<>();

  /**
   * An outcome that was meant for an earlier host, or an earlier life of this one, matches none.
   */
  private final AtomicLong numbers;

  private volatile long ownerHeardAtNanos;
  private volatile boolean over;

  HostedSearch(
      CheckId job,
      String host,
      SearchInvitation invitation,
      PendingUnits units,
      BackgroundTasks tasks) {
    this.job = job;
    this.host = host;
    this.invitation = invitation;
    this.units = units;
    clock = tasks.clock();
    numbers = new AtomicLong(tasks.random().nextLong(1L << 62));
    ownerHeardAtNanos = clock.nanoTime();
  }

  /** For its owner. */
  SearchHost.Reply renew() {
    ownerHeardAtNanos = clock.nanoTime();
    helpers.values().removeIf(it -> clock.hasElapsed(HELPERS_SILENCE, it.heardAtNanos));
    out.values().removeIf(entry -> entry.outcome().isPresent());
    return new SearchHost.Reply(
        host,
        null,
        helpers.size(),
        helpers.values().stream().mapToInt(Helper::cores).sum(),
        0,
        null);
  }

  boolean ownerIsSilentFor(Duration time) {
    return clock.hasElapsed(time, ownerHeardAtNanos);
  }

  void close() {
    over = true;
    units.close();
  }

  /** For an owner that is elsewhere. The reply has no bytes if no helper has run it in time. */
  SearchHost.Reply run(byte[] unit) throws IOException, InterruptedException {
    PendingUnits.Entry entry = units.post(Checksummed.unwrap(unit));
    for (long start = clock.nanoTime();
        entry.outcome().isEmpty() && !over && !clock.hasElapsed(FOR_AN_OUTCOME, start); ) {
      units.awaitBriefly(entry);
    }
    units.withdraw(entry);
    return reply(0, entry.outcome().orElse(null));
  }

  /** A helper that is at a long unit says so by this too. */
  SearchHost.Reply join(SearchHost.Message from) {
    hear(from);
    return new SearchHost.Reply(host, from.cores() == 0 ? invitation : null, 0, 0, 0, null);
  }

  SearchHost.Reply next(SearchHost.Message from) throws IOException, InterruptedException {
    hear(from);
    if (out.remove(from.unit()) instanceof PendingUnits.Entry done) {
      try {
        units.finish(
            done, Checksummed.unwrap(Objects.requireNonNullElse(from.bytes(), new byte[0])));
      } catch (IOException damaged) {
        units.giveBack(done);
        throw damaged;
      }
    }
    if (!(units.take(FOR_A_UNIT).orElse(null) instanceof PendingUnits.Entry entry)) {
      return over ? SearchHost.Reply.OVER : reply(0, null);
    }
    long number = numbers.incrementAndGet();
    out.put(number, entry);
    return reply(number, entry.unit());
  }

  private void hear(SearchHost.Message from) {
    if (from.cores() > 0 && (helpers.size() < MOST_HELPERS || helpers.containsKey(from.helper()))) {
      helpers.put(from.helper(), new Helper(from.cores(), clock.nanoTime()));
    }
  }

  private SearchHost.Reply reply(long unit, byte[] bytes) {
    return new SearchHost.Reply(
        host, null, 0, 0, unit, bytes == null ? null : Checksummed.wrap(bytes));
  }
}
