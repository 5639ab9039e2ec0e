package io.cutcheck.cluster.http;

import io.cutcheck.cluster.catalog.Catalog;
import io.cutcheck.cluster.catalog.lookup.CheckTarget;
import io.cutcheck.cluster.catalog.node.NodeLimits;
import io.cutcheck.cluster.catalog.run.RunRow;
import io.cutcheck.cluster.common.Unavailable;
import io.cutcheck.cluster.jobs.TraceLoader;
import io.cutcheck.cluster.peer.HttpTransport;
import io.cutcheck.cluster.peer.Member;
import io.cutcheck.cluster.peer.Peers;
import io.cutcheck.cluster.peer.Transport;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.SortedMap;
import java.util.regex.Pattern;

/**
 * Passes on a read that has to load a run, if that is too large for this node and not for another.
 */
public record LargeRunFilter(Catalog catalog, Peers peers, TraceLoader loader)
    implements Routes.Filter {
  private static final Pattern LOADS =
      Pattern.compile("/v1/runs/\\{run}/(.+/diagram|.+/diagnosis|vocabulary|plans|rows)");
  private static final Duration SILENCE = Duration.ofMinutes(30);
  private static final int MOST_BODY_BYTES = 1 << 20;

  @Override
  public void handle(Routes.Route route, HttpCall call, Routes.Handler next)
      throws IOException, InterruptedException {
    if (call.requestHeader(HttpTransport.TO).isPresent()) {
      new PeerGuard(peers).handle(call); // Another node has passed it here.
    } else if (loads(route, call)
        && largerNode(call.name("run")).orElse(null) instanceof Member larger) {
      passOn(route, call, larger);
      return;
    }
    next.handle(call);
  }

  private static boolean loads(Routes.Route route, HttpCall call) {
    return !route.writes()
        && route.pattern().startsWith("/v1/runs/{run}/")
        && (LOADS.matcher(route.pattern()).matches()
            || call.parameter("proofs").isPresent() && call.flag("proofs"));
  }

  private Optional<Member> largerNode(String name) throws Unavailable {
    RunRow run = catalog.read(new CheckTarget(name, null, null)).run();
    if (run == null || loader.canLoad(run.facts())) {
      return Optional.empty();
    }
    SortedMap<String, NodeLimits> limits = catalog.readRecent(new NodeLimits.OfAll());
    limits.values().removeIf(it -> it.memoryBytes() < run.facts().leastMemoryBytes());
    limits.remove(peers.self().id());
    return peers.trustedFirst(Peers.rank(name, peers.live(List.copyOf(limits.keySet())))).stream()
        .findFirst();
  }

  private void passOn(Routes.Route route, HttpCall call, Member larger) throws IOException {
    byte[] body = "GET".equals(route.method()) ? null : call.bytes(MOST_BODY_BYTES);
    try {
      peers.call(
          larger,
          call.path() + "?" + call.rawQuery(),
          body,
          SILENCE,
          in -> {
            call.stream("application/json", -1, in::transferTo);
            return null;
          });
    } catch (Unavailable e) {
      if (e.getCause() instanceof Transport.ErrorReply refusal && refusal.status() < 500) {
        throw new HttpProblem(refusal.status(), refusal.getMessage());
      }
      throw e;
    }
  }
}
