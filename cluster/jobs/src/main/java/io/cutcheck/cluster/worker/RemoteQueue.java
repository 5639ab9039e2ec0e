package io.cutcheck.cluster.worker;

import io.cutcheck.cluster.catalog.CatalogCodec;
import io.cutcheck.cluster.catalog.check.JobOrigin;
import io.cutcheck.cluster.common.Clock;
import io.cutcheck.cluster.jobs.JobRecord;
import io.cutcheck.cluster.queue.Grant;
import io.cutcheck.cluster.queue.WorkCall;
import io.cutcheck.cluster.queue.WorkQueue;
import java.io.IOException;
import java.net.URI;
import java.time.Duration;
import java.util.Iterator;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The queue, as a worker calls it. It begins to fetch the logs of each job that it is granted. */
final class RemoteQueue implements WorkQueue {
  private static final Logger LOG = LoggerFactory.getLogger(RemoteQueue.class);
  private static final Duration WARN_EVERY = Duration.ofSeconds(30);

  private final NodeLink nodes;
  private final Passes passes;
  private final FetchedLogs logs;
  private final Clock clock;
  private final CompletableFuture<String> refusal = new CompletableFuture<>();
  private int refusals;
  private boolean inTouch;
  private long quietSinceNanos;

  RemoteQueue(NodeLink nodes, Passes passes, FetchedLogs logs, Clock clock) {
    this.nodes = nodes;
    this.passes = passes;
    this.logs = logs;
    this.clock = clock;
    quietSinceNanos = clock.nanoTime() - WARN_EVERY.minusSeconds(3).toNanos();
  }

  /** Completes, with the reason, once every node has refused this worker. */
  Future<String> refusal() {
    return refusal;
  }

  @Override
  public Grant exchange(WorkCall call, Duration limit) throws IOException {
    URI node = nodes.order(List.of()).getFirst();
    WorkApi.Granted answer;
    try {
      answer =
          nodes.call(
              node,
              new NodeLink.Request(WorkApi.CALL, null, CatalogCodec.write(call), limit),
              in -> CatalogCodec.MAPPER.readValue(in, WorkApi.Granted.class));
    } catch (IOException e) {
      failed(e);
      throw e;
    }
    answered(node);
    Optional.ofNullable(answer.betterNode()).ifPresent(nodes::prefer);
    Iterator<WorkApi.Pass> each = answer.passes().iterator();
    for (Grant.Leased leased : answer.grant().begin()) {
      JobRecord job = leased.job();
      passes.add(job, each.next());
      // The trace of an ad-hoc query is most likely in memory.
      if (job.claim().origin() != JobOrigin.AD_HOC && !job.run().isLost()) {
        logs.prefetch(job.run().logs());
      }
    }
    if (answer.grant().help() instanceof Grant.Help help) {
      passes.add(help.job(), answer.help());
    }
    return answer.grant();
  }

  private synchronized void answered(URI node) {
    if (!inTouch) {
      LOG.info("taking jobs through {}", node);
    }
    inTouch = true;
    refusals = 0;
    quietSinceNanos = clock.nanoTime() - WARN_EVERY.minusSeconds(10).toNanos();
  }

  private synchronized void failed(IOException why) {
    refusals = why instanceof NodeLink.Refused ? refusals + 1 : 0;
    if (refusals > nodes.servers()) {
      refusal.complete(why.getMessage());
    } else if (clock.hasElapsed(WARN_EVERY, quietSinceNanos)) {
      LOG.warn("no node gives this worker jobs; it goes on asking. {}", why.getMessage());
      quietSinceNanos = clock.nanoTime();
      inTouch = false;
    }
  }
}
