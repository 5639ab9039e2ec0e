package io.cutcheck.previous;

import io.cutcheck.check.CheckOptions;
import io.cutcheck.previous.catalog.Catalog;
import io.cutcheck.cluster.common.BackgroundTasks;
import io.cutcheck.cluster.common.Clock;
import io.cutcheck.cluster.common.FreePorts;
import io.cutcheck.previous.coordination.Coordination;
import io.cutcheck.previous.coordination.CoordinationFlags;
import io.cutcheck.previous.coordination.CoordinationOptions;
import io.cutcheck.previous.http.ClusterRoutes;
import io.cutcheck.previous.http.HttpServer;
import io.cutcheck.previous.http.NodeStatus;
import io.cutcheck.previous.http.PeerGuard;
import io.cutcheck.previous.http.PeerRoutes;
import io.cutcheck.previous.http.Readiness;
import io.cutcheck.previous.http.Routes;
import io.cutcheck.cluster.peer.Peers;
import io.cutcheck.previous.scheduling.Processor;
import io.cutcheck.previous.search.SearchSettings;
import io.cutcheck.previous.services.CheckingSettings;
import io.cutcheck.previous.services.NodeServices;
import io.cutcheck.previous.store.ReplicatedStore;
import io.cutcheck.previous.store.StoreSettings;
import io.cutcheck.testkit.Eventually;
import io.cutcheck.trace.Limits;
import io.micrometer.prometheusmetrics.PrometheusConfig;
import io.micrometer.prometheusmetrics.PrometheusMeterRegistry;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicInteger;

/** A node in this process that answers its peers, does nothing unasked, and may lose calls. */
public final class Neighbour implements AutoCloseable {
  private final Coordination coordination;
  private final Peers peers;
  private final ReplicatedStore store;
  private final HttpServer server;
  private final AtomicInteger callsToLose = new AtomicInteger();
  private volatile BackgroundTasks.Task onCall = () -> {};

  /** Joins the cluster of the node that runs ZooKeeper. */
  public Neighbour(LoneStore founder, Path folder, String id, long reserveBytes)
      throws IOException {
    String servers =
        founder.coordination().curator().getZookeeperClient().getCurrentConnectionString();
    var flags = CoordinationFlags.parse("--id=" + id, "--no-keeper", "--keepers=" + servers);
    var place = flags.resolve(folder.resolve(id), FreePorts.freeBlock(1));
    this(place, Coordination.start(place), folder.resolve(id), reserveBytes);
  }

  /** Takes the place of the node that runs ZooKeeper. */
  public Neighbour(LoneStore founder, Path folder) throws IOException {
    var place =
        CoordinationFlags.parse().resolve(folder, founder.coordination().self().url().getPort());
    this(place, founder.coordination(), folder, 0);
  }

  private Neighbour(
      CoordinationOptions place, Coordination coordination, Path data, long reserveBytes)
      throws IOException {
    this.coordination = coordination;
    Eventually.holds(place.id() + " to join", coordination::ready);
    var catalog = new Catalog(coordination.tree(), Clock.SYSTEM);
    peers = LoneStore.peers(coordination);
    var settings = new StoreSettings(3, Duration.ofDays(1), Duration.ZERO, reserveBytes);
    store = new ReplicatedStore(data, settings, catalog, peers, new BackgroundTasks());
    var metrics = new PrometheusMeterRegistry(PrometheusConfig.DEFAULT);
    var work =
        new CheckingSettings(1, 1 << 20, 0, Long.MAX_VALUE, Limits.DEFAULT, CheckOptions.DEFAULT);
    var jobs =
        NodeServices.create(
            work,
            new SearchSettings(Duration.ofDays(1), Optional.empty()),
            Processor.SYSTEM,
            catalog,
            peers,
            store,
            metrics,
            new BackgroundTasks());
    var real = new Routes();
    real.guardPeers(new PeerGuard(peers));
    new PeerRoutes(store, jobs).addTo(real);
    new ClusterRoutes(
            catalog,
            peers,
            coordination,
            store::copies,
            Optional::empty,
            () -> NodeStatus.of(true, coordination, store, jobs),
            metrics)
        .addTo(real);
    var readiness = new Readiness(() -> true);
    readiness.open();
    server = new HttpServer(place, List.of(), overABadLink(real), readiness, metrics);
  }

  private Routes overABadLink(Routes real) {
    var routes = new Routes();
    for (Routes.Route route : real.all()) {
      routes.add(
          route.method(),
          route.pattern(),
          route.role(),
          call -> {
            if (callsToLose.getAndUpdate(count -> Math.max(0, count - 1)) > 0) {
              call.stream("application/json", 2, Neighbour::breakOff);
            }
            onCall.run();
            route.handler().handle(call);
          });
    }
    return routes;
  }

  private static void breakOff(OutputStream out) throws IOException {
    out.write('{');
    out.flush();
    throw new IOException("the link is down");
  }

  /** So many calls get no answer, whoever makes them. */
  public void lose(int calls) {
    callsToLose.set(calls);
  }

  /** This happens while each caller waits. */
  public void onCall(BackgroundTasks.Task event) {
    onCall = event;
  }

  public void keep(String run, String content) throws IOException {
    LoneStore.keep(store, run, content);
  }

  public Peers peers() {
    return peers;
  }

  public ReplicatedStore store() {
    return store;
  }

  @Override
  public void close() throws IOException {
    server.close();
    coordination.close();
  }
}
