package io.cutcheck.cluster.search;

import io.cutcheck.cluster.common.BackgroundTasks;
import java.io.IOException;
import java.time.Duration;
import java.util.Objects;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Supplier;

/** The helpers of a worker's search. It keeps its host supplied with a few units for each core. */
public final class RelayedHelpers implements SearchHelpers {
  private static final Duration RENEW_EVERY = Duration.ofMillis(200);

  /** One runs, one waits at its helper, and one is on its way. */
  private static final int UNITS_A_CORE = 3;

  private static final int MOST_UNITS = 256;

  private final SearchHost host;
  private final SearchHost.Message opening;
  private final PendingUnits units;
  private final BackgroundTasks tasks;
  private final AtomicInteger feeders = new AtomicInteger();
  private final CountDownLatch dismissed = new CountDownLatch(1);
  private volatile SearchHost.Reply state = SearchHost.Reply.OVER;

  private RelayedHelpers(
      SearchHost host, SearchHost.Message opening, PendingUnits units, BackgroundTasks tasks) {
    this.host = host;
    this.opening = opening;
    this.units = units;
    this.tasks = tasks;
  }

  /**
   * @param hosts each keeps to one node, until that fails
   */
  public static SearchHelpers.Source through(Supplier<SearchHost> hosts, BackgroundTasks tasks) {
    return (search, job, invitation, units) -> {
      var opening =
          new SearchHost.Message(SearchHost.Kind.OPEN, search, job, invitation, 0, 0, 0, null);
      var helpers = new RelayedHelpers(hosts.get(), opening, units, tasks);
      tasks.once("keeping a search open", helpers::keepOpen);
      return helpers;
    };
  }

  @Override
  public SearchHost.Reply state() {
    return state;
  }

  @Override
  public void dismiss() {
    dismissed.countDown();
  }

  private void keepOpen() throws IOException, InterruptedException {
    do {
      try {
        state = host.send(opening);
      } catch (IOException e) {
        state = SearchHost.Reply.OVER;
      }
      while (feeders.get() < wantedUnits()) {
        feeders.incrementAndGet();
        tasks.once("a search's units", this::feed);
      }
    } while (!tasks.clock().await(RENEW_EVERY, dismissed::await));
    host.send(SearchHost.Message.of(SearchHost.Kind.CLOSE, opening.search(), opening.job()));
  }

  private int wantedUnits() {
    return dismissed.getCount() == 0
        ? 0
        : Math.clamp((long) UNITS_A_CORE * state.cores(), 0, MOST_UNITS);
  }

  private void feed() throws IOException, InterruptedException {
    try {
      while (feeders.get() <= wantedUnits()) {
        if (units.take(RENEW_EVERY).orElse(null) instanceof PendingUnits.Entry entry) {
          send(entry);
        }
      }
    } finally {
      feeders.decrementAndGet();
    }
  }

  private void send(PendingUnits.Entry entry) throws IOException, InterruptedException {
    byte[] unit = Checksummed.wrap(entry.unit());
    try {
      byte[] outcome =
          host.send(
                  new SearchHost.Message(
                      SearchHost.Kind.RUN, opening.search(), opening.job(), null, 0, 0, 0, unit))
              .bytes();
      units.finish(entry, Checksummed.unwrap(Objects.requireNonNullElse(outcome, new byte[0])));
    } catch (IOException e) {
      units.giveBack(entry);
      throw e;
    }
  }
}
