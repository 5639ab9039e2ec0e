import module java.base;

import io.cutcheck.check.CheckOptions;
import io.cutcheck.cluster.catalog.Catalog;
import io.cutcheck.cluster.catalog.call.Call;
import io.cutcheck.cluster.catalog.lookup.CheckByName;
import io.cutcheck.cluster.catalog.lookup.UploadTargets;
import io.cutcheck.cluster.catalog.suite.SuiteChoice;
import io.cutcheck.cluster.common.BackgroundTasks;
import io.cutcheck.cluster.coordination.Coordination;
import io.cutcheck.cluster.coordination.CoordinationOptions;
import io.cutcheck.cluster.http.HttpServer;
import io.cutcheck.cluster.http.NodeStatus;
import io.cutcheck.cluster.http.PeerGuard;
import io.cutcheck.cluster.http.PeerRoutes;
import io.cutcheck.cluster.http.Readiness;
import io.cutcheck.cluster.http.Routes;
import io.cutcheck.cluster.jobs.CheckingSettings;
import io.cutcheck.cluster.keeper.CatalogService;
import io.cutcheck.cluster.migration.Migration;
import io.cutcheck.cluster.peer.HttpTransport;
import io.cutcheck.cluster.peer.PeerEndpoint;
import io.cutcheck.cluster.peer.Peers;
import io.cutcheck.cluster.scheduling.Permit;
import io.cutcheck.cluster.scheduling.Processor;
import io.cutcheck.cluster.search.SearchSettings;
import io.cutcheck.cluster.services.NodeServices;
import io.cutcheck.cluster.store.RunStore;
import io.cutcheck.cluster.store.StoreSettings;
import io.cutcheck.cluster.upload.ArrivedUpload;
import io.cutcheck.cluster.upload.PackReceipt;
import io.cutcheck.cluster.upload.UploadRequest;
import io.cutcheck.query.Report;
import io.cutcheck.query.meter.SafePoint;
import io.cutcheck.trace.Limits;
import io.micrometer.core.instrument.simple.SimpleMeterRegistry;

/**
 * A node of {@link Thousand}: a real one's parts, without its watchdogs and its clients' routes. To
 * the keepers it looks like any other. Its runs are tiny, and take as long as full-size ones.
 */
final class LightNode {
  private static final Duration READING = Duration.ofSeconds(3);
  private static final Duration A_QUESTION = Duration.ofMillis(180);

  final Coordination coordination;
  final CatalogService log;
  private final BackgroundTasks tasks = new BackgroundTasks();
  private final Peers peers;
private final Migration migration;
  private final Catalog catalog;
  private final RunStore store;
  private final NodeServices services;

  LightNode(Path data, CoordinationOptions place, LightNetwork network) throws IOException {
    coordination = Coordination.connect(place);
    var transport = network.beside(new HttpTransport(place.credentials(), coordination));
    peers = new Peers(network.membersFor(coordination), transport, tasks);
    var terms = new StoreSettings(3, Duration.ofDays(14), Duration.ofSeconds(10), 0);
    migration = new Migration(data, 3, terms.retention(), Optional.empty(), coordination.curator(), null, peers, tasks);
    log = CatalogService.start(data, peers, coordination, tasks, Optional.empty(), migration, List::of);
    catalog = log.catalog();
    store = RunStore.open(data, terms, Optional.empty(), catalog, peers, tasks);
    var metrics = new SimpleMeterRegistry();
    var checking = new CheckingSettings(1, 1800L << 20, 256 << 20, Long.MAX_VALUE, Limits.DEFAULT, CheckOptions.DEFAULT.withCertify(false));
    var search = new SearchSettings(Duration.ofSeconds(5), Optional.empty());
    services = NodeServices.create(checking, search, new Sleeper(), catalog, peers, log.route(), store, metrics, tasks);
    List<PeerEndpoint> endpoints =
        Stream.of(log.endpoints(), migration.endpoints(), store.endpoints(), services.endpoints(), List.of(PeerEndpoint.post("/peer/knock", _ -> null)))
            .flatMap(List::stream)
            .toList();
    network.serve(place.id(), endpoints);
    var routes = new Routes();
    routes.guardPeers(new PeerGuard(peers));
    PeerRoutes.add(routes, endpoints);
    new HttpServer(place, List.of(), routes, new Readiness(), metrics);
  }

  /** The steps of a real node's start. */
  void join() throws InterruptedException {
    coordination.setMember(true);
    services.jobs().standBy();
    persist(() -> {
      migration.finish(catalog);
      store.bind();
      services.uploads().larger().announce();
    });
    store.start();
    services.start(tasks);
    persist(store::catchUp);
    persist(() -> services.jobs().warmUp().start(tasks));
  }

  NodeStatus statusOf(String keeper) throws IOException {
 return peers.get(peers.find(keeper).orElseThrow(), "/peer/status", NodeStatus.class, Duration.ofSeconds(10));
}

boolean isReady() {
    return coordination.ready() && log.whyNotReady().isEmpty();
  }

  /** What a client's three calls do: it asks for the position, uploads, and waits for the report. */
  Report check(String run, byte[] tar) throws IOException, InterruptedException {
    Call call = Call.at(catalog.barrier());
    var targets = catalog.read(new UploadTargets(List.of(run), "night", "suite", false, Map.of()));
    var upload = new UploadRequest(call, run, SuiteChoice.of("suite"), "night", Map.of(), tasks.random().nextLong(), true, false);
    try (var received = store.scratch().upload(out -> out.write(tar))) {
      var arrived = new ArrivedUpload(upload, targets.places().getFirst().run(), received, null, tasks.clock().nanoTime());
      services.uploads().finish(arrived, PackReceipt.LEFT_OUT, () -> false);
    }
    var found = catalog.read(new CheckByName(run, "suite")).orElseThrow();
    return services.reports().await(found, Duration.ofMinutes(5)).orElseThrow();
  }

  private void persist(BackgroundTasks.Task step) throws InterruptedException {
    for (; ; Thread.sleep(500)) {
      try {
        if (isReady()) {
          step.run();
          return;
        }
      } catch (IOException _) {
        // It is tried again.
      }
    }
  }

  private static final class Sleeper implements Processor {
    @Override
    public void start(Runnable work, int niceness) {
      Thread.startVirtualThread(work);
    }

    @Override
    public SafePoint safePoint(Permit permit) {
      if (permit.acknowledges()) {
        spend(permit, READING);
      }
      return () -> spend(permit, A_QUESTION);
    }

    private static void spend(Permit permit, Duration time) {
      for (permit.reach(); permit.questionTime().compareTo(time) < 0; permit.reach()) {
        LockSupport.parkNanos(A_QUESTION.toNanos());
      }
    }

    @Override
    public Duration timeServing() {
      return Duration.ZERO;
    }

    @Override
    public Duration timeGiven() {
      return Duration.ofNanos(System.nanoTime());
    }

    @Override
    public long cost(long traceBytes) {
      return 200;
    }
  }
}
