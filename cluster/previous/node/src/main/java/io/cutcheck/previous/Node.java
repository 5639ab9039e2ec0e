package io.cutcheck.previous;

import io.cutcheck.previous.catalog.Catalog;
import io.cutcheck.previous.catalog.CatalogRoom;
import io.cutcheck.previous.catalog.RunRecord;
import io.cutcheck.cluster.common.BackgroundTasks;
import io.cutcheck.cluster.common.Blob;
import io.cutcheck.cluster.common.Clock;
import io.cutcheck.cluster.common.S3Location;
import io.cutcheck.cluster.common.Unavailable;
import io.cutcheck.previous.coordination.CatalogGauge;
import io.cutcheck.previous.coordination.Coordination;
import io.cutcheck.previous.http.ArrivalClock;
import io.cutcheck.previous.http.BatchRoutes;
import io.cutcheck.previous.http.CheckRoutes;
import io.cutcheck.previous.http.ClusterRoutes;
import io.cutcheck.previous.http.DigestRoutes;
import io.cutcheck.previous.http.DrainRoutes;
import io.cutcheck.previous.http.HttpServer;
import io.cutcheck.previous.http.IssueRoutes;
import io.cutcheck.previous.http.NodeStatus;
import io.cutcheck.previous.http.PageRoutes;
import io.cutcheck.previous.http.PeerGuard;
import io.cutcheck.previous.http.PeerRoutes;
import io.cutcheck.previous.http.Readiness;
import io.cutcheck.previous.http.RecoveryRoutes;
import io.cutcheck.previous.http.ResourceLookup;
import io.cutcheck.previous.http.Routes;
import io.cutcheck.previous.http.RunRoutes;
import io.cutcheck.previous.http.SearchRoutes;
import io.cutcheck.previous.http.SourceRoutes;
import io.cutcheck.previous.http.SuiteRoutes;
import io.cutcheck.previous.http.UploadRoutes;
import io.cutcheck.previous.jobs.AbandonedDeletions;
import io.cutcheck.previous.jobs.PinAndDeleteService;
import io.cutcheck.previous.jobs.SuiteVersionTable;
import io.cutcheck.previous.jobs.TraceLoader;
import io.cutcheck.cluster.peer.HttpTransport;
import io.cutcheck.cluster.peer.Member;
import io.cutcheck.cluster.peer.Peers;
import io.cutcheck.previous.reports.IssueService;
import io.cutcheck.previous.s3.S3Service;
import io.cutcheck.previous.s3.SourceBuckets;
import io.cutcheck.previous.scheduling.Processor;
import io.cutcheck.previous.services.Handover;
import io.cutcheck.previous.services.NodeServices;
import io.cutcheck.previous.store.CatalogRebuilder;
import io.cutcheck.previous.store.ForeignCatalog;
import io.cutcheck.previous.store.ReplicatedStore;
import io.cutcheck.previous.store.RunStore;
import io.cutcheck.previous.store.bucket.BucketStore;
import io.cutcheck.trace.RejectedRun;
import io.cutcheck.trace.RunSource;
import io.cutcheck.trace.Trace;
import io.cutcheck.trace.Traces;
import io.cutcheck.trace.ZstdLibrary;
import io.micrometer.prometheusmetrics.PrometheusConfig;
import io.micrometer.prometheusmetrics.PrometheusMeterRegistry;
import java.io.IOException;
import java.net.InetAddress;
import java.net.Socket;
import java.nio.file.Path;
import java.time.Duration;
import java.time.temporal.ChronoUnit;
import java.util.Deque;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.Random;
import java.util.concurrent.ConcurrentLinkedDeque;
import java.util.function.BooleanSupplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** One node: puts the parts together, brings them up in order, and takes them down in reverse. */
public final class Node implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(Node.class);
  private static final int RETRY_MILLIS = 100;

  private final Deque<AutoCloseable> opened = new ConcurrentLinkedDeque<>();
  private final Readiness readiness = new Readiness(this::knowsItsCatalog);
  private final PrometheusMeterRegistry metrics =
      new PrometheusMeterRegistry(PrometheusConfig.DEFAULT);
  private final NodeSettings settings;
  private final Coordination coordination;
  private final DiskWatchdog disk;
  private final BackgroundTasks tasks;
  private final Catalog catalog;
  private final Peers peers;
  private final Optional<S3Service> s3;
  private final RunStore store;
  private final NodeServices jobs;
  private final Routes routes = new Routes();
  private volatile long openedInSession;

  /** Returns as soon as the node listens. It serves clients after {@link #catchUp}. */
  public Node(NodeSettings settings) throws IOException {
    this.settings = settings;
    try {
      own(DataFolder.claim(settings.data()));
      ZstdLibrary.load(settings.data());
      coordination = own(Coordination.connect(settings.place()));
      tasks = own(new BackgroundTasks());
      catalog = new Catalog(coordination.tree(), tasks.clock());
      peers =
          new Peers(
              coordination, new HttpTransport(settings.place().credentials(), coordination), tasks);
      s3 =
          settings.s3().isUsed()
              ? Optional.of(own(new S3Service(settings.s3().endpoint())))
              : Optional.empty();
      store = openStore();
      disk = new DiskWatchdog(settings.data().resolve("probe"), store, coordination::setMember);
      jobs =
          NodeServices.create(
              settings.jobs(),
              settings.search(),
              Processor.SYSTEM,
              catalog,
              peers,
              store,
              metrics,
              tasks);
      store.limitRepair(
          settings.repairBytesASecond(), jobs.scheduler()::isBusy, jobs.scheduler()::usesAllCores);
      new Gauges(metrics).watch(this::ready, coordination, store, jobs);
      settings.place().credentials().ifPresent(new Gauges(metrics)::watch);
      if (settings.place().server().isPresent()) {
        own(new CatalogGauge(coordination, this::shareHeap)).start();
      }
      addRoutes();
      var arrivals = own(new ArrivalClock(catalog, tasks.clock()));
      arrivals.start(tasks);
      own(
          new HttpServer(
              settings.place(),
              settings.allowedHosts(),
              routes.timedBy(arrivals),
              readiness,
              metrics));
      // The node is a member only while its port is open and its disk works.
      own(coordination::leave);
      coordination.setMember(true);
      own(disk).start();
    } catch (IOException | RuntimeException e) {
      close();
      throw e;
    }
  }

  /** Has the checks make way for the catalog, and says how much room that has. */
  private CatalogRoom shareHeap(long bytes) {
    HeapShares shares = heapShares();
    jobs.scheduler().admitUpTo(shares.forChecksBeside(bytes));
    return new CatalogRoom(
        (peers.isLarge() ? new HeapShares(shares.heap(), 0) : shares).roomForCatalog());
  }

  private HeapShares heapShares() {
    return new HeapShares(Runtime.getRuntime().maxMemory(), settings.jobs().memoryBytes());
  }

  private RunStore openStore() throws IOException {
    Optional<S3Location> bucket = settings.s3().store();
    return bucket.isPresent()
        ? new BucketStore(
            s3.orElseThrow().open(bucket.get()),
            settings.data(),
            settings.store(),
            catalog,
            peers,
            tasks)
        : new ReplicatedStore(settings.data(), settings.store(), catalog, peers, tasks);
  }

  private void addRoutes() {
    var sources = new SourceBuckets(s3, settings.s3().sources(), store.scratch());
    long suiteSpace =
        Math.max(SuiteVersionTable.LEAST_SPACE_BYTES, settings.jobs().querySpaceBytes());
    var lookup =
        new ResourceLookup(
            catalog,
            jobs.suites(),
            new SuiteVersionTable(catalog, Math.min(suiteSpace, heapShares().roomForSuites())),
            settings.jobs().maxBudget());
    new SuiteRoutes(catalog, lookup).addTo(routes);
    new SourceRoutes(sources).addTo(routes);
    var housekeeping = new PinAndDeleteService(catalog, store);
    new AbandonedDeletions(housekeeping).start(tasks, () -> ready() && peers.isCoordinator());
    new RunRoutes(lookup, store, housekeeping).addTo(routes);
    new UploadRoutes(
            lookup,
            store,
            sources,
            jobs.uploads(),
            jobs.stages(),
            settings.jobs().limits().logBytes())
        .addTo(routes);
    new CheckRoutes(lookup, jobs.submitter(), jobs.canceller(), jobs.reports()).addTo(routes);
    new BatchRoutes(lookup, jobs.submitter(), jobs.canceller(), housekeeping).addTo(routes);
    new PageRoutes(lookup, jobs).addTo(routes);
    var issues =
        new IssueService(
            catalog, jobs.history(), lookup.versions(), lookup::storedSuite, tasks.clock());
    new IssueRoutes(lookup, issues).addTo(routes);
    new DigestRoutes(
            lookup,
            jobs.digests(),
            jobs.recentDigests(),
            jobs.history(),
            issues,
            settings.place().url())
        .addTo(routes);
    routes.guardPeers(new PeerGuard(peers));
    new PeerRoutes(store, jobs).addTo(routes);

    new SearchRoutes(jobs.searches()).addTo(routes);
    new DrainRoutes(catalog, peers, jobs.uploads().larger(), () -> Math.max(1, store.copies()))
        .addTo(routes);
    var rebuilder =
        new CatalogRebuilder(catalog, peers, store.rebuildSource(), Node::describeTrace);
    new RecoveryRoutes(catalog, rebuilder, store.scratch()).addTo(routes);
    new ClusterRoutes(
            catalog, peers, coordination, store::copies, this::obstacle, this::status, metrics)
        .addTo(routes);
  }

  /** Joins the cluster and fetches what this node should hold, however long the others take. */
  public void catchUp() throws InterruptedException {
    jobs.standBy(tasks);
    persist(this::openCatalog);
    store.start();
    own(jobs.start(tasks));
    persist(this::requireOwnAddress);
    persist(store::catchUp);
    persist(() -> jobs.warmUp().start(tasks));
    reopenIfNeeded(); // A loss may have become known during those steps.
    readiness.open();
    tasks.repeat("reopen", Duration.ofMillis(RETRY_MILLIS), this::reopenIfNeeded);
    LOG.info("{} is ready at {}", peers.self().id(), peers.self().url());
  }

  /** Takes no new work, and finishes or gives away what it has. Call it before {@link #close}. */
  public void handOver() throws InterruptedException {
    readiness.block("this node is stopping");
    new Handover(jobs, tasks.clock()).run();
  }

  /** The other may be this node's last life under another name, whose session will soon end. */
  private void requireOwnAddress() throws Unavailable {
    if (peers.self().rivalAmong(peers.all()).orElse(null) instanceof Member rival) {
      String reason =
          "the member "
              + rival.id()
              + " has this node's address, "
              + rival.url()
              + ". Unless it has just stopped, give each node a --host by which the others reach"
              + " it";
      readiness.block(reason);
      throw new Unavailable(reason);
    }
  }

  private void openCatalog() throws IOException {
    long session = peers.self().incarnation();
    Optional<String> stray = coordination.strayServer();
    if (stray.isPresent()) {
      readiness.block(stray.get());
      throw new IOException(stray.get());
    }
    catalog.open();
    catalog.queues().open(peers.self().id());
    try {
      store.bind();
    } catch (ForeignCatalog e) {
      readiness.block(e.getMessage());
      throw e;
    }
    jobs.uploads().larger().announce();
    if (session != openedInSession) {
      readiness.changeSession();
    }
    openedInSession = session;
  }

  private boolean knowsItsCatalog() {
    return coordination.isInSession(openedInSession);
  }

  /**
   * ZooKeeper may have come back with an older catalog, or with none, and another cluster may have
   * taken the bucket over.
   */
  private void reopenIfNeeded() throws InterruptedException {
    if (peers.self().incarnation() != openedInSession || !store.isBound()) {
      persist(this::openCatalog, coordination::isMember);
      readiness.open();
    }
  }

  private void persist(BackgroundTasks.Task step) throws InterruptedException {
    persist(step, coordination::ready);
  }

  private void persist(BackgroundTasks.Task step, BooleanSupplier possible)
      throws InterruptedException {
    String lastReason = null;
    while (true) {
      try {
        if (possible.getAsBoolean()) {
          step.run();
          return;
        }
      } catch (IOException e) {
        if (!Objects.equals(e.getMessage(), lastReason)) {
          lastReason = e.getMessage();
          LOG.warn("not ready yet: {}", lastReason);
        }
        Thread.sleep(10 * RETRY_MILLIS);
      }
      Thread.sleep(RETRY_MILLIS);
    }
  }

  public boolean ready() {
    return obstacle().isEmpty();
  }

  /** Whether it is ready, the catalog takes its writes, and its port is served. */
  public boolean works() throws IOException {
    catalog.catchUp();
    InetAddress listen = settings.place().listen();
    InetAddress host = listen.isAnyLocalAddress() ? InetAddress.getLoopbackAddress() : listen;
    try (var socket = new Socket(host, settings.place().url().getPort())) {
      // The server answers this by closing, with or without TLS.
      socket.shutdownOutput();
      socket.getInputStream().readAllBytes();
    }
    return ready();
  }

  private Optional<String> obstacle() {
    if (disk.fault().orElse(null) instanceof String fault) {
      return Optional.of(fault);
    }
    return coordination.ready() ? readiness.obstacle() : Optional.of(coordination.whyNotReady());
  }

  public Routes routes() {
    return routes;
  }

  private NodeStatus status() {
    return NodeStatus.of(ready(), coordination, store, jobs);
  }

  private static Optional<RunRecord> describeTrace(String run, Blob file, Path copy)
      throws IOException {
    try {
      Trace trace = Traces.read(RunSource.of(run, copy), TraceLoader.ADMITTED);
      String now = Clock.SYSTEM.now().truncatedTo(ChronoUnit.SECONDS).toString();
      return Optional.of(
          new RunRecord(
              file,
              List.of(),
              List.of(),
              trace.processNames().size(),
              trace.events().count(),
              trace.memoryBytes(),
              trace.sealed(),
              now,
              0,
              new Random().nextLong()));
    } catch (RejectedRun notLogs) {
      return Optional.empty();
    }
  }

  private <T extends AutoCloseable> T own(T part) {
    opened.push(part);
    return part;
  }

  @Override
  public void close() {
    for (AutoCloseable part; (part = opened.poll()) != null; ) {
      try {
        part.close();
      } catch (Exception e) {
        LOG.warn("{} did not close cleanly", part, e);
      }
    }
  }
}
