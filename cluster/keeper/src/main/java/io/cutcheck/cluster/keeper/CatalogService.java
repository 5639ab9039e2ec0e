package io.cutcheck.cluster.keeper;

import io.cutcheck.cluster.archive.BucketArchive;
import io.cutcheck.cluster.archive.DamagedData;
import io.cutcheck.cluster.archive.DiskArchive;
import io.cutcheck.cluster.archive.LogArchive;
import io.cutcheck.cluster.archive.LogPosition;
import io.cutcheck.cluster.archive.LogPositionFile;
import io.cutcheck.cluster.catalog.Catalog;
import io.cutcheck.cluster.catalog.cluster.ReceiptAlarm;
import io.cutcheck.cluster.common.BackgroundTasks;
import io.cutcheck.cluster.common.Bucket;
import io.cutcheck.cluster.common.Clock;
import io.cutcheck.cluster.common.Receipt;
import io.cutcheck.cluster.common.Unavailable;
import io.cutcheck.cluster.coordination.Coordination;
import io.cutcheck.cluster.keeper.client.ArchiveCheck;
import io.cutcheck.cluster.keeper.client.CatalogClient;
import io.cutcheck.cluster.keeper.client.KeeperSelector;
import io.cutcheck.cluster.keeper.client.SharedBucket;
import io.cutcheck.cluster.keeper.client.WatchPoller;
import io.cutcheck.cluster.keeper.election.KeeperElection;
import io.cutcheck.cluster.keeper.head.Arbiter;
import io.cutcheck.cluster.keeper.head.KeeperList;
import io.cutcheck.cluster.keeper.head.SessionContinuity;
import io.cutcheck.cluster.keeper.head.ZooKeeperSession;
import io.cutcheck.cluster.keeper.leader.Leader;
import io.cutcheck.cluster.keeper.rebuild.BackupFile;
import io.cutcheck.cluster.keeper.rebuild.BackupSummary;
import io.cutcheck.cluster.keeper.rebuild.KeeperRows;
import io.cutcheck.cluster.keeper.rebuild.Rebuild;
import io.cutcheck.cluster.keeper.rebuild.ServingCheck;
import io.cutcheck.cluster.keeper.rocks.RocksStore;
import io.cutcheck.cluster.keeper.rows.CatalogReplica;
import io.cutcheck.cluster.keeper.rows.RowStore;
import io.cutcheck.cluster.keeper.rpc.FileOffers;
import io.cutcheck.cluster.keeper.rpc.HeardPosition;
import io.cutcheck.cluster.keeper.rpc.LogCall;
import io.cutcheck.cluster.keeper.rpc.LogCalls;
import io.cutcheck.cluster.keeper.rpc.Upstream;
import io.cutcheck.cluster.peer.LeaderRoute;
import io.cutcheck.cluster.peer.PeerEndpoint;
import io.cutcheck.cluster.peer.Peers;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Stream;

/**
 * One node's part in the catalog: its client, its share of the archive and, if it is a keeper, the
 * rows and the election. It works in the background from its start.
 */
public final class CatalogService implements AutoCloseable {
  private static final Duration GREET_SECOND_KEEPER_EVERY = Duration.ofSeconds(20);
  private static final Duration CHECK_ARCHIVE_EVERY = Duration.ofMillis(100);
  private static final Duration SERVES_AFTER_REBUILD = Duration.ofSeconds(30);

  /**
   * What differs between a real node and a simulated one.
   *
   * @param bySeats whether ZooKeeper is the operator's own, so that keepers are chosen by seats
   * @param sessionTimeout that of members
   * @param foundsItself as in {@link LogContext}
   */
  record Surroundings(
      Arbiter arbiter,
      RowStore rows,
      LogArchive archive,
      boolean bySeats,
      Duration sessionTimeout,
      boolean foundsItself,
      StoreMarks marks) {}

  /** Tells the ids of the catalogs whose runs lie on this node's disk. */
  public interface StoreMarks {
    List<String> storeIds() throws IOException;
  }

  private final LogContext context;
  private final SessionContinuity continuity;
  private final KeeperElection election;
  private final HeardPosition heard;
  private final WatchPoller poller;
  private final ArchiveCheck archiveCheck;
  private final CatalogClient client;
  private final KeeperSelector keepers;
  private final List<PeerEndpoint> endpoints = new ArrayList<>();
  private volatile boolean wasReady;

  CatalogService(
      Path data, Peers peers, BackgroundTasks tasks, InitialRows origin, Surroundings around)
      throws IOException {
    int level = peers.self().formatLevel();
    var calls = new LogCalls(peers);
    context =
        new LogContext(
            peers,
            tasks,
            calls,
            around.archive(),
            new CatalogReplica(around.rows(), around.archive(), level, tasks.clock()),
            new FileOffers(data.resolve("rows").resolve("backups"), peers, tasks),
            new KeeperList(peers, around.bySeats(), tasks.clock()),
            origin,
            around.foundsItself(),
            around.sessionTimeout(),
            level);
    continuity = new SessionContinuity(context, around.arbiter());
    var shared = new SharedBucket(context);
    election = new KeeperElection(context, around.arbiter(), continuity, shared);
    new LeaderEndpoints(context, election, shared).addTo(calls);
    var keeper = new KeeperEndpoints(context, election);
    keeper.addTo(calls);
    KeeperRows.serve(context);
    heard = new HeardPosition(LogPositionFile.open(data.resolve("heard"), tasks), level);
    calls.serve(LogCall.KNOWN_POSITIONS, _ -> knownPositions(around.marks()));
    keepers = new KeeperSelector(context, () -> election.role().obstacle() == null);
    poller = new WatchPoller(context, keepers, heard);
    archiveCheck = new ArchiveCheck(around.archive(), keepers, heard, poller, shared);
    client = new CatalogClient(context, keepers, heard, poller, archiveCheck);
    endpoints.addAll(calls.endpoints());
    endpoints.addAll(around.archive().endpoints());
    endpoints.add(context.offers().endpoint());

    election.start();
    continuity.start(keeper::barrier);
    poller.start();
    tasks.repeat("greeting a second keeper", GREET_SECOND_KEEPER_EVERY, keepers::greetSecond);
    tasks.repeat(
        "checking the store",
        CHECK_ARCHIVE_EVERY,
        () -> {
          long checked = archiveCheck.checkedCluster();
          poller.await(() -> heard.cluster() != checked);
        });
  }

  /**
   * Returns at once. The node must become a member without waiting for it to be ready.
   *
   * @param data the node's folder, of which it uses {@code rows}, {@code archive} and {@code heard}
   */
  public static CatalogService start(
      Path data,
      Peers peers,
      Coordination coordination,
      BackgroundTasks tasks,
      Optional<Bucket> bucket,
      InitialRows origin,
      StoreMarks marks)
      throws IOException {
    Path folder = data.resolve("archive");
    LogArchive archive =
        bucket.isPresent()
            ? new BucketArchive(bucket.get(), folder.resolve("scratch"), tasks)
            : DiskArchive.open(folder, peers, tasks);
    var around =
        new Surroundings(
            timeout -> ZooKeeperSession.open(coordination::session, timeout, tasks.clock()),
            new RocksStore(data.resolve("rows"), tasks.nativeThreads()),
            archive,
            coordination.options().externalEnsemble(),
            coordination.options().sessionTimeout(),
            coordination.options().foundsItself(),
            marks);
    return new CatalogService(data, peers, tasks, origin, around);
  }

  public Catalog catalog() {
    return client;
  }

  /** A keeper goes to the leader, and any other node to its keeper. */
  public LeaderRoute route() {
    return new LeaderRoute() {
      @Override
      public Optional<Object> term() {
        return election.role() instanceof Leader leader && leader.obstacle() == null
            ? Optional.of(leader)
            : Optional.empty();
      }

      @Override
      public boolean isKeeper() {
        return context.keepers().hasSelf();
      }

      @Override
      public Optional<String> next() {
        Optional<String> next =
            context.keepers().hasSelf()
                ? Optional.ofNullable(election.role().leader()).map(Upstream::node)
                : keepers.first();
        return next.filter(node -> !context.peers().isSelf(node));
      }
    };
  }

  /** For the catalog's {@link Catalog#position}. It costs no traffic. */
  public Optional<Receipt> receipt() {
    return heard.newest().map(at -> new Receipt(at.cluster(), at.position(), at.open()));
  }

  /** To be served whether or not the node is ready. */
  public List<PeerEndpoint> endpoints() {
    return List.copyOf(endpoints);
  }

  /** It costs no traffic, and stays empty through an election. */
  public Optional<String> whyNotReady() {
    Optional<String> why = poller.whyNotReady().or(() -> archiveCheck.whyNotReady(wasReady));
    wasReady = wasReady || why.isEmpty();
    return wasReady ? why : context.olderMembers().advice().or(() -> why);
  }

  /** Whether this node has looked for the catalog's newest block in its store, in vain. */
  public boolean lacksArchive() {
    return archiveCheck.hasFailed();
  }

  /** It costs no traffic. */
  public LogStatus status() {
    LogCall.Leadership known =
        Objects.requireNonNullElse(
            poller.leadership(), new LogCall.Leadership("", false, List.of()));
    NotServing.Kind trouble = poller.trouble();
    return new LogStatus(
        known.leader(),
        heard.position(),
        context.keepers().hasSelf(),
        election.role() instanceof Leader,
        known.underReplicated(),
        known.holders(),
        context.archive().isCatchingUp(),
        trouble == NotServing.Kind.STOPPED || trouble == NotServing.Kind.DISPLACED,
        trouble == NotServing.Kind.DISPLACED);
  }

  /** Whether the archive is whole without these nodes, as the leader last said. */
  public boolean canSpare(Set<String> nodes) {
    return poller.leadership() instanceof LogCall.Leadership known
        && !known.underReplicated()
        && Collections.disjoint(known.holders(), nodes);
  }

  /** For a node that is not ready, if it has never heard of a cluster and would found none. */
  public Optional<String> initAdvice() {
    return Optional.of(NotServing.INIT_ADVICE)
        .filter(_ -> !context.foundsItself() && heard.caller().heard() == null);
  }

  /**
   * Has the leader found the cluster, unless it exists, and waits a while for it to serve.
   *
   * @param nonce not zero
   * @return whether this call, or an earlier one with that nonce, has founded it
   * @throws InitRefused if a member or the bucket has another cluster's data, or this one's catalog
   *     has stopped
   */
  public boolean init(long nonce) throws IOException, InterruptedException {
    boolean founded;
    try {
      founded = client.call(LogCall.ASK_INIT, new LogCall.Init(heard.caller(), nonce));
    } catch (Unavailable e) {
      throw e.getCause() instanceof NotServing why && why.isLasting()
          ? new InitRefused(why.getMessage())
          : e;
    }
    poller.refresh();
    awaitReady();
    if (new ServingCheck(context, client, heard, Optional.empty()).foreignStores().orElse(null)
        instanceof String foreign) {
      throw new InitRefused("a cluster is serving here, and " + foreign);
    }
    return founded;
  }

  /** Those of these members that have another catalog's runs, and so never become ready. */
  public List<String> foreignAmong(List<String> nodes) throws IOException, InterruptedException {
    var shown = context.ask(nodes, LogCall.KNOWN_POSITIONS, context.keeper());
    return ServingCheck.foreignAmong(shown, client);
  }

  /**
   * Has the leader rebuild the catalog, and waits a while for the cluster to serve again.
   *
   * @throws RebuildRefused if it needs something of the operator
   */
  public RebuildResult rebuild(RebuildOptions options) throws IOException {
    LogCall.Offer backup = options.backup().map(context.offers()::lend).orElse(null);
    try {
      Optional<BackupSummary> summary = summarize(options.backup());
      var repair =
          new LogCall.Repair(
              context.tasks().random().nextLong(),
              options.force(),
              backup,
              summary.map(BackupSummary::owner).orElse(null));
      RebuildResult result = ask(repair);
      if (result.changed()) {
        return result;
      }
      new ServingCheck(context, client, heard, summary).requireNothingLacking();
      if (!(client.read(new ReceiptAlarm.Read()).orElse(null) instanceof ReceiptAlarm alarm)) {
        return result;
      }
      if (!options.force()) {
        throw new RebuildRefused(
            "nothing was rebuilt. The cluster is serving, but " + alarm.message());
      }
      stopFor(alarm.receipt());
      return ask(repair);
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      throw new Unavailable("the node is stopping", e);
    } finally {
      if (backup != null) {
        context.offers().withdraw(backup.number());
      }
    }
  }

  private static Optional<BackupSummary> summarize(Optional<Path> backup)
      throws IOException, InterruptedException {
    try {
      return backup.isEmpty() ? Optional.empty() : Optional.of(BackupFile.verify(backup.get()));
    } catch (DamagedData e) {
      throw Rebuild.unreadableBackup(e);
    }
  }

  private RebuildResult ask(LogCall.Repair repair) throws IOException, InterruptedException {
    LogCall.Repaired done = client.call(LogCall.ASK_REBUILD, repair);
    poller.refresh();
    if (done.refusal() != null) {
      throw new RebuildRefused(done.refusal());
    }
    awaitReady();
    return done.result();
  }

  /** On the operator's word, shows the keepers what a node would that had heard of that. */
  private void stopFor(Receipt lost) {
    var seen = new LogPosition(lost.cluster(), lost.position(), lost.term());
    var witness = new LogCall.Caller(seen, context.level());
    try {
      client.call(LogCall.READ, new LogCall.Read(witness, null, true));
    } catch (Unavailable stopped) {
      // The rebuild that follows finds out whether it has.
    }
  }

  private void awaitReady() throws Unavailable, InterruptedException {
    Clock clock = context.clock();
    for (long start = clock.nanoTime(); whyNotReady().orElse(null) instanceof String why; ) {
      if (clock.hasElapsed(SERVES_AFTER_REBUILD, start)) {
        throw new Unavailable("the catalog does not serve yet:  " + why);
      }
      clock.sleep(CHECK_ARCHIVE_EVERY);
    }
  }

  /** Writes nothing before a keeper has the whole backup ready. */
  public void backup(OutputStream out) throws IOException {
    context.offers().fetch(client.call(LogCall.BACKUP, heard.caller()), in -> in.transferTo(out));
  }

  private LogCall.KnownPositions knownPositions(StoreMarks marks) throws IOException {
    Stream<LogPosition> own = Stream.of(heard.caller().heard(), context.keeper().heard());
    return new LogCall.KnownPositions(own.filter(Objects::nonNull).toList(), marks.storeIds());
  }

  /** The caller closes the tasks. */
  @Override
  public void close() {
    election.close();
    continuity.close();
    context.replica().close();
  }
}
