package io.cutcheck.cluster.hooks;

import io.cutcheck.cluster.catalog.Catalog;
import io.cutcheck.cluster.catalog.team.BatchEnds;
import io.cutcheck.cluster.catalog.team.HookRow;
import io.cutcheck.cluster.catalog.team.Outbox;
import io.cutcheck.cluster.common.BackgroundTasks;
import io.cutcheck.cluster.common.Unavailable;
import java.net.URI;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.BooleanSupplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Empties the outbox, on the node that leads the catalog. If two nodes think that they lead, or one
 * dies before it has noted a delivery, a receiver only gets an event twice.
 */
public final class HookDispatcher {
  private static final Logger LOG = LoggerFactory.getLogger(HookDispatcher.class);
  private static final Duration POLL = Duration.ofSeconds(1);
  private static final long LONGEST_PAUSE_SECONDS = 300;

  private final Catalog catalog;
  private final BooleanSupplier leads;
  private final String site;
  private final BackgroundTasks tasks;

  /** Each hook has its own task, so that a slow receiver delays no other. */
  private final Set<HookRow> served = ConcurrentHashMap.newKeySet();

  private long batchesSeen;

  private HookDispatcher(
      Catalog catalog, BooleanSupplier leads, String site, BackgroundTasks tasks) {
    this.catalog = catalog;
    this.leads = leads;
    this.site = site;
    this.tasks = tasks;
  }

  public static void start(
      Catalog catalog, BooleanSupplier leads, URI self, BackgroundTasks tasks) {
    var dispatcher =
        new HookDispatcher(catalog, leads, self.toString().replaceFirst("/$", ""), tasks);
    tasks.repeat("hooks", POLL, dispatcher::poll);
  }

  private void poll() throws Unavailable {
    List<Outbox.Queue> queues =
        leads.getAsBoolean() ? catalog.readRecent(new Outbox.Queues()) : List.of();
    for (Outbox.Queue queue : queues) {
      if (queue.state().waiting() > 0 && served.add(queue.hook())) {
        tasks.once("hook", () -> serve(queue.hook()));
      }
    }
    if (!queues.isEmpty()) {
      announceEnds();
    }
  }

  private void announceEnds() throws Unavailable {
    BatchEnds.Page page = catalog.readRecent(new BatchEnds(batchesSeen));
    for (BatchEnds.Ended ended : page.ended()) {
      HookEvents.announceEnd(catalog, ended, site);
    }
    batchesSeen = page.next();
  }

  /**
   * After a failure the next event has its turn, so that one which is always refused blocks none.
   */
  private void serve(HookRow hook) throws Unavailable, InterruptedException {
    try (var client = new WebhookClient()) {
      long last = 0;
      long pause = 0;
      while (leads.getAsBoolean()
          && catalog.read(new Outbox.Next(hook, last)).orElse(null)
              instanceof Outbox.Delivery next) {
        String failure = client.post(hook, next, tasks.clock().now()).orElse(null);
        catalog.execute(new Outbox.Attempted(hook.name(), next.id(), failure));
        last = next.id();
        pause = failure == null ? 0 : Math.clamp(2 * pause, 1, LONGEST_PAUSE_SECONDS);
        if (failure != null) {
          LOG.warn("{} has not taken an event: {}; the next try is in {} s", hook, failure, pause);
          tasks.clock().sleep(Duration.ofSeconds(pause));
        }
      }
    } finally {
      served.remove(hook);
    }
  }
}
