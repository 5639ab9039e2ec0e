package io.cutcheck.cluster;

import io.cutcheck.cluster.catalog.Catalog;
import io.cutcheck.cluster.common.BackgroundTasks;
import io.cutcheck.cluster.common.Bucket;
import io.cutcheck.cluster.common.Clock;
import io.cutcheck.cluster.common.Unavailable;
import io.cutcheck.cluster.coordination.Coordination;
import io.cutcheck.cluster.hooks.HookDispatcher;
import io.cutcheck.cluster.http.ClusterRoutes;
import io.cutcheck.cluster.http.DrainRoutes;
import io.cutcheck.cluster.http.HttpServer;
import io.cutcheck.cluster.http.InitRoute;
import io.cutcheck.cluster.http.LargeRunFilter;
import io.cutcheck.cluster.http.NodeStatus;
import io.cutcheck.cluster.http.OlderClients;
import io.cutcheck.cluster.http.PeerGuard;
import io.cutcheck.cluster.http.PeerRoutes;
import io.cutcheck.cluster.http.PositionFilter;
import io.cutcheck.cluster.http.Readiness;
import io.cutcheck.cluster.http.ReceiptFilter;
import io.cutcheck.cluster.http.RecoveryRoutes;
import io.cutcheck.cluster.http.Routes;
import io.cutcheck.cluster.http.TeamRoutes;
import io.cutcheck.cluster.http.UploadBacklog;
import io.cutcheck.cluster.http.WorkRoutes;
import io.cutcheck.cluster.http.WorkerRoutes;
import io.cutcheck.cluster.keeper.CatalogService;
import io.cutcheck.cluster.migration.Migration;
import io.cutcheck.cluster.peer.CoordinatorWatch;
import io.cutcheck.cluster.peer.HttpTransport;
import io.cutcheck.cluster.peer.Member;
import io.cutcheck.cluster.peer.Peers;
import io.cutcheck.cluster.s3.S3Service;
import io.cutcheck.cluster.s3.SourceBuckets;
import io.cutcheck.cluster.scheduling.Processor;
import io.cutcheck.cluster.scheduling.Scheduler;
import io.cutcheck.cluster.services.Handover;
import io.cutcheck.cluster.services.NodeServices;
import io.cutcheck.cluster.store.RunStore;
import io.cutcheck.cluster.store.disk.ForgottenFiles;
import io.cutcheck.cluster.store.repair.Drains;
import io.cutcheck.cluster.upload.ForgottenRuns;
import io.cutcheck.trace.ZstdLibrary;
import io.micrometer.prometheusmetrics.PrometheusConfig;
import io.micrometer.prometheusmetrics.PrometheusMeterRegistry;
import java.io.IOException;
import java.net.InetAddress;
import java.net.Socket;
import java.time.Duration;
import java.util.Deque;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.ConcurrentLinkedDeque;
import java.util.concurrent.Semaphore;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** One node: puts the parts together, brings them up in order, and takes them down in reverse. */
public final class Node implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(Node.class);
  private static final Duration POLL = Duration.ofMillis(50);
  private static final Duration WHILE_NOTHING_CHANGES = Duration.ofSeconds(5);
  private static final Duration TO_BE_HEARD = Duration.ofSeconds(1);
  private static final Duration AFTER_FAILURE = Duration.ofMillis(500);

  private final Deque<AutoCloseable> opened = new ConcurrentLinkedDeque<>();
  private final UploadBacklog backlog = new UploadBacklog(Clock.SYSTEM);
  private final Readiness readiness = new Readiness();
  private final PrometheusMeterRegistry metrics =
      new PrometheusMeterRegistry(PrometheusConfig.DEFAULT);
  private final NodeSettings settings;
  private final Coordination coordination;
  private final DiskWatchdog disk;
  private final CpuWatchdog cpu;
  private final BackgroundTasks tasks;
  private final Peers peers;
  private final Migration migration;
  private final CatalogService log;
  private final Catalog catalog;
  private final RunStore store;
  private final NodeServices services;
  private final ForgottenRuns forgotten;
  private final CoordinatorWatch coordinators;
  private final Routes routes = new Routes();
  private final Semaphore membersChanged = new Semaphore(0);
  private volatile long joinedInSession;

  /** Returns as soon as the node listens. It serves clients after {@link #catchUp}. */
  public Node(NodeSettings settings) throws IOException {
    this.settings = settings;
    try {
      own(DataFolder.claim(settings.data()));
      ZstdLibrary.load(settings.data());
      coordination = own(Coordination.connect(settings.place()));
      tasks = own(new BackgroundTasks());
      peers =
          new Peers(
              coordination, new HttpTransport(settings.place().credentials(), coordination), tasks);
      Optional<S3Service> s3 =
          settings.s3().isUsed()
              ? Optional.of(own(new S3Service(settings.s3().endpoint())))
              : Optional.empty();
      Optional<Bucket> bucket =
          settings.s3().store().map(location -> s3.orElseThrow().open(location));
      migration =
          new Migration(
              settings.data(),
              settings.store().copies(),
              settings.store().retention(),
              bucket,
              coordination.curator(),
              () -> coordination.newSession(Duration.ofMinutes(1), _ -> {}),
              peers,
              tasks);
      log =
          own(
              CatalogService.start(
                  settings.data(),
                  peers,
                  coordination,
                  tasks,
                  bucket,
                  migration,
                  this::ownersOfRuns));
      catalog = log.catalog();
      store = RunStore.open(settings.data(), settings.store(), bucket, catalog, peers, tasks);
      disk = new DiskWatchdog(settings.data().resolve("probe"), store, coordination::setMember);
      cpu = new CpuWatchdog(peers, coordination, tasks);
      services =
          NodeServices.create(
              settings.jobs(),
              settings.search(),
              Processor.SYSTEM,
              catalog,
              peers,
              log.route(),
              store,
              metrics,
              tasks);
      var files =
          new ForgottenFiles(
              settings.data(), bucket, catalog, peers.self().id(), store.scratch(), tasks.clock());
      forgotten = new ForgottenRuns(catalog, store, files, services.uploads());
      coordinators =
          new CoordinatorWatch(
              peers, tasks, () -> ready() && !(store.isShared() && store.status().unreachable()));
      Scheduler scheduler = services.jobs().scheduler();
      store.limitRepair(settings.repairBytesASecond(), scheduler::isBusy, scheduler::usesAllCores);
      store.slowRepairWhile(scheduler::hasLateUploads);
      new Gauges(metrics).watch(this::ready, coordination, log, store, services.jobs());
      settings.place().credentials().ifPresent(new Gauges(metrics)::watch);
      addRoutes(new SourceBuckets(s3, settings.s3().sources(), store.scratch()));
      listen();
      // The node is a member only while its port is open and its disk works.
      own(coordination::leave);
      coordination.setMember(true);
      own(disk).start();
    } catch (IOException | RuntimeException e) {
      close();
      throw e;
    }
  }

  private List<String> ownersOfRuns() throws IOException {
    return store.ownersOfRuns();
  }

  private void addRoutes(SourceBuckets sources) {
    routes.guardPeers(new PeerGuard(peers));
    new WorkRoutes(
            catalog, store, sources, services, backlog, settings.jobs(), settings.place().url())
        .addTo(routes, tasks.clock());
    new WorkerRoutes(
            catalog, peers, store, services.jobs(), settings.place().credentials(), this::obstacle)
        .addTo(routes);
    PeerRoutes.add(routes, log.endpoints());
    PeerRoutes.add(routes, migration.endpoints());
    PeerRoutes.add(routes, store.endpoints());
    PeerRoutes.add(routes, List.of(coordinators.endpoint(), cpu.endpoint()));
    PeerRoutes.add(routes, services.endpoints());
    TeamRoutes.addTo(routes, catalog, tasks.clock(), settings.place().credentials().isPresent());
    new DrainRoutes(
            new Drains(catalog, peers, () -> coordination.configuredServers().size()),
            log,
            store::copies)
        .addTo(routes);
    new InitRoute(coordination, log, this::obstacle).addTo(routes);
    new RecoveryRoutes(log, store.scratch(), forgotten).addTo(routes);
    new ClusterRoutes(
            catalog,
            peers,
            coordination,
            services.jobs().queue()::workers,
            store::copies,
            () -> obstacle().or(cpu::fault),
            this::status,
            backlog,
            metrics)
        .addTo(routes);
  }

  private void listen() throws IOException {
    own(
        new HttpServer(
            settings.place(),
            settings.allowedHosts(),
            routes
                .behind(new LargeRunFilter(catalog, peers, services.jobs().loader()))
                .behind(new OlderClients())
                .behind(new PositionFilter(catalog))
                .behind(new ReceiptFilter(catalog, log::receipt, metrics)),
            readiness,
            metrics));
  }

  /** Joins the cluster and fetches what this node should hold, however long the others take. */
  public void catchUp() throws InterruptedException {
    services.jobs().standBy();
    persist(this::join);
    persist(forgotten::resume);
    store.start();
    migration.start(
        catalog, store::bytes, version -> services.jobs().suites().suite(version).orElseThrow());
    services.start(tasks);
    persist(this::requireOwnAddress);
    readiness.block("this node is still catching up");
    persist(store::catchUp);
    persist(() -> services.jobs().warmUp().start(tasks));
    services.jobs().leases().awaitHeard(TO_BE_HEARD);
    services.jobs().room().start(tasks);
    readiness.open();
    coordinators.start();
    cpu.start();
    forgotten.start(peers);
    HookDispatcher.start(catalog, () -> log.status().leading(), settings.place().url(), tasks);
    coordination.onChange(membersChanged::release);
    tasks.repeat("rejoin", POLL, this::rejoinIfNeeded);
    LOG.info("{} is ready at {}", peers.self().id(), peers.self().url());
  }

  /** Takes no new work, and finishes or gives away what it has. Call it before {@link #close}. */
  public void handOver() throws InterruptedException {
    readiness.close("this node is stopping");
    new Handover(services, tasks.clock()).run();
  }

  /** The other may be this node's last life under another name, whose session will soon end. */
  private void requireOwnAddress() throws Unavailable {
    if (peers.self().rivalAmong(peers.all()).orElse(null) instanceof Member rival) {
      throw new Unavailable(
          "the member %s has this node's address, %s. Unless it has just stopped, give each node a --host by which the others reach it"
              .formatted(rival.id(), rival.url()));
    }
  }

  /** Sees that the ZooKeeper servers, the catalog and this disk are all of one cluster. */
  private void join() throws IOException, InterruptedException {
    long session = peers.self().incarnation();
    if (coordination.strayServer().orElse(null) instanceof String stray) {
      throw new Unavailable(stray);
    }
    migration.finish(catalog);
    store.bind();
    services.uploads().larger().announce();
    joinedInSession = session;
  }

  /** A new session may be with other servers. */
  private void rejoinIfNeeded() throws InterruptedException {
    membersChanged.drainPermits();
    if (peers.self().incarnation() == joinedInSession) {
      tasks.clock().await(WHILE_NOTHING_CHANGES, membersChanged::tryAcquire);
    } else if (outage().isEmpty()) {
      persist(this::join);
      readiness.open();
    }
  }

  /** Repeats the step until it succeeds. Meanwhile callers are told what it waits for. */
  private void persist(BackgroundTasks.Task step) throws InterruptedException {
    for (String logged = null; ; ) {
      try {
        refuseToStartWithAnotherStore();
        if (outage().orElse(null) instanceof String reason) {
          readiness.block(reason);
          if (log.initAdvice().filter(reason::contains).isPresent() && !reason.equals(logged)) {
            logged = reason;
            LOG.info("not ready yet: {}", reason);
          }
          Thread.sleep(POLL);
          continue;
        }
        step.run();
        return;
      } catch (IOException e) {
        String reason = Objects.toString(e.getMessage(), e.toString());
        readiness.block(reason);
        if (!reason.equals(logged)) {
          logged = reason;
          LOG.warn("not ready yet: {}", reason);
        }
        Thread.sleep(AFTER_FAILURE);
      }
    }
  }

  /** Such a node is never admitted, so it would not get as far as joining. */
  private void refuseToStartWithAnotherStore() throws IOException, InterruptedException {
    if (joinedInSession == 0 && log.lacksArchive()) {
      store.requireLocation();
      Thread.sleep(AFTER_FAILURE); // The flag is right, and the bucket may yet be mended.
    }
  }

  public boolean ready() {
    return obstacle().isEmpty();
  }

  /** Whether it is ready, the catalog answers it, and its port is served. */
  public boolean works() throws IOException {
    catalog.barrier();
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
    return disk.fault().or(store::ownFault).or(this::outage).or(readiness::obstacle);
  }

  /** Why the catalog is out of this node's reach. */
  private Optional<String> outage() {
    return coordination.ready()
        ? migration.whyNotReady().or(log::whyNotReady)
        : Optional.of(coordination.whyNotReady() + log.initAdvice().map(". "::concat).orElse(""));
  }

  private NodeStatus status() {
    return NodeStatus.of(ready(), coordination, log.status(), store.status(), services.jobs());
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
