package io.cutcheck.cluster;

import io.cutcheck.cluster.catalog.Catalog;
import io.cutcheck.cluster.common.BackgroundTasks;
import io.cutcheck.cluster.common.Clock;
import io.cutcheck.cluster.common.FreePorts;
import io.cutcheck.cluster.coordination.Coordination;
import io.cutcheck.cluster.coordination.CoordinationFlags;
import io.cutcheck.cluster.coordination.CoordinationOptions;
import io.cutcheck.cluster.http.ClusterRoutes;
import io.cutcheck.cluster.http.HttpServer;
import io.cutcheck.cluster.http.NodeStatus;
import io.cutcheck.cluster.http.PeerGuard;
import io.cutcheck.cluster.http.Readiness;
import io.cutcheck.cluster.http.Routes;
import io.cutcheck.cluster.http.UploadBacklog;
import io.cutcheck.cluster.peer.Peers;
import io.cutcheck.testkit.Eventually;
import io.micrometer.prometheusmetrics.PrometheusConfig;
import io.micrometer.prometheusmetrics.PrometheusMeterRegistry;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicInteger;

/** A node in this process that answers its peers, does nothing unasked, and may lose calls. */
public final class Neighbour implements AutoCloseable {
  private final Coordination coordination;
  private final Peers peers;
  private final AtomicInteger runs = new AtomicInteger();
  private final HttpServer server;
  private final AtomicInteger callsToLose = new AtomicInteger();
  private volatile BackgroundTasks.Task onCall = () -> {};

  /** Joins the cluster of the node that runs ZooKeeper. */
  public Neighbour(LoneServer founder, Catalog catalog, Path folder, String id) throws IOException {
    String servers =
        founder.coordination().curator().getZookeeperClient().getCurrentConnectionString();
    var flags = CoordinationFlags.parse("--id=" + id, "--no-keeper", "--keepers=" + servers);
    var place = flags.resolve(folder.resolve(id), FreePorts.freeBlock(1));
    this(place, Coordination.start(place), catalog);
  }

  /** Takes the place of the node that runs ZooKeeper. */
  public Neighbour(LoneServer founder, Catalog catalog, Path folder) throws IOException {
    var place =
        CoordinationFlags.parse().resolve(folder, founder.coordination().self().url().getPort());
    this(place, founder.coordination(), catalog);
  }

  private Neighbour(CoordinationOptions place, Coordination coordination, Catalog catalog)
      throws IOException {
    this.coordination = coordination;
    Eventually.holds(place.id() + " to join", coordination::ready);
    peers = LoneServer.peers(coordination);
    var metrics = new PrometheusMeterRegistry(PrometheusConfig.DEFAULT);
    var real = new Routes();
    real.guardPeers(new PeerGuard(peers));
    new ClusterRoutes(
            catalog,
            peers,
            coordination,
            () -> 0,
            () -> 3,
            Optional::empty,
            this::status,
            new UploadBacklog(Clock.SYSTEM),
            metrics)
        .addTo(real);
    var readiness = new Readiness();
    readiness.open();
    server = new HttpServer(place, List.of(), overABadLink(real), readiness, metrics);
  }

  private NodeStatus status() {
    return new NodeStatus(
        true,
        true,
        false,
        false,
        0,
        false,
        1,
        0,
        0,
        0,
        0,
        List.of(),
        runs.get(),
        runs.get(),
        0,
        0,
        0,
        List.of(),
        false,
        0,
        0,
        "",
        List.of());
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

  /** From now on it says that it has one run more. */
  public void keepRun() {
    runs.incrementAndGet();
  }

  public Peers peers() {
    return peers;
  }

  @Override
  public void close() throws IOException {
    server.close();
    coordination.close();
  }
}
