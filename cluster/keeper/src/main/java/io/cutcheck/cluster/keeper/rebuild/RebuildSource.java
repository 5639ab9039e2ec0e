package io.cutcheck.cluster.keeper.rebuild;

import io.cutcheck.cluster.archive.BlockHome;
import io.cutcheck.cluster.archive.BlockId;
import io.cutcheck.cluster.archive.BucketArchive;
import io.cutcheck.cluster.archive.LogBlock;
import io.cutcheck.cluster.archive.LogPosition;
import io.cutcheck.cluster.archive.LongestChain;
import io.cutcheck.cluster.archive.Snapshot;
import io.cutcheck.cluster.catalog.Rows;
import io.cutcheck.cluster.catalog.cluster.FormerClusters;
import io.cutcheck.cluster.catalog.cluster.HistoryTable;
import io.cutcheck.cluster.catalog.cluster.RebuildDoubt;
import io.cutcheck.cluster.catalog.cluster.Terms;
import io.cutcheck.cluster.keeper.LogContext;
import io.cutcheck.cluster.keeper.RebuildRefused;
import io.cutcheck.cluster.keeper.head.HistoryRollback;
import io.cutcheck.cluster.keeper.rows.CatalogView;
import io.cutcheck.cluster.keeper.rows.DraftRows;
import io.cutcheck.cluster.keeper.rpc.LogCall;
import io.cutcheck.cluster.keeper.upkeep.MembershipRecorder;
import java.io.IOException;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** What is left of a catalog, and every reason to fear that it lacks an acknowledged call. */
final class RebuildSource {
  private static final Logger LOG = LoggerFactory.getLogger(RebuildSource.class);
  private static final long JUMP = 1L << 30;
  private static final Instant EPOCH = Instant.parse("2025-01-01T00:00:00Z");

  /** Keeps ids below 2^53 until 2042, so that every reader of JSON takes them exactly. */
  private static final long POSITIONS_A_SECOND = 256;

  private final LogContext context;
  private final LogBlock head;
  private final LongestChain chain;
  private final Map<String, LogCall.KnownPositions> knownPositions;
  private final List<String> doubts;
  private final Map<BlockId, LogPosition> restoreByBase = new HashMap<>();

  /** The last forced rebuild in the archive, or null. Known after {@link #replay}. */
  private LogPosition archivedRestore;

  private RebuildSource(LogContext context, LogBlock head, OptionalLong cluster)
      throws IOException, InterruptedException {
    this.context = context;
    this.head = head;
    chain = context.archive().survey(cluster);
    knownPositions = context.knownPositions();
    doubts = new ArrayList<>(chain.doubts());
  }

  /** Surveys the archive and the nodes. The head may be null. */
  static RebuildSource survey(LogContext context, LogBlock head)
      throws IOException, InterruptedException {
    return new RebuildSource(context, head, clusterOf(head));
  }

  /** The same for one of {@link #otherArchives}. */
  static RebuildSource surveyOf(LogContext context, long cluster)
      throws IOException, InterruptedException {
    var source = new RebuildSource(context, null, OptionalLong.of(cluster));
    source.doubts.add("there are traces of several clusters, and --force gives the others up");
    return source;
  }

  /** The other clusters of which a disk has blocks. The head may be a mistaken second cluster's. */
  List<Long> otherArchives() throws IOException, InterruptedException {
    if (head == null || context.archive() instanceof BucketArchive) {
      return List.copyOf(chain.clusterOfDoubt().values());
    }
    LongestChain any = context.archive().survey(OptionalLong.empty());
    return Stream.concat(
            any.last().map(last -> last.id().cluster()).stream(),
            any.clusterOfDoubt().values().stream())
        .filter(cluster -> cluster != head.id().cluster())
        .distinct()
        .toList();
  }

  boolean hasRunsOf(Rows rows) {
    return ForeignStores.anyHas(knownPositions, Terms.read(rows).storeId());
  }

  /** Those that ZooKeeper, a node or an archive knows of. */
  List<Long> clustersOtherThan(long cluster) {
    Stream<Long> heard =
        knownPositions.values().stream()
            .flatMap(shown -> shown.all().stream())
            .map(LogPosition::cluster);
    return Stream.of(
            chain.clusterOfDoubt().values().stream(), heard, clusterOf(head).stream().boxed())
        .flatMap(ids -> ids)
        .filter(other -> other != cluster)
        .toList();
  }

  ForeignStores foreignStores(Rows rows) {
    return ForeignStores.among(knownPositions, Terms.read(rows).storeId());
  }

  /** Where this node keeps files, as {@link Terms} say it. */
  String location() {
    return context.archive() instanceof BucketArchive bucket ? bucket.location() : Terms.DISKS;
  }

  LongestChain chain() {
    return chain;
  }

  /** Whole only after {@link #replay}. */
  List<String> doubts() {
    return doubts;
  }

  /** Empty if no archive is left. */
  Optional<BlockId> end() {
    return chain.last().map(LogBlock::id).or(() -> chain.snapshot().map(Snapshot::at));
  }

  /** The furthest rows of any keeper, if they know more than the archive and the backup. */
  Optional<KeeperRows> furtherRows(LogCall.BackupOwner backup) throws InterruptedException {
    OptionalLong cluster =
        end()
            .map(BlockId::cluster)
            .or(() -> Optional.ofNullable(backup).map(LogCall.BackupOwner::cluster))
            .map(OptionalLong::of)
            .orElse(clusterOf(head));
    long backedUp =
        backup != null && backup.cluster() == cluster.getAsLong() ? backup.moment().position() : 0;
    long known = Math.max(backedUp, end().map(BlockId::position).orElse(0L));
    return KeeperRows.furthest(context, cluster).filter(rows -> rows.at().position() > known);
  }

  /** A lone snapshot's position says nothing, since a rebuild that was cut short has jumped. */
  boolean isBehind(LogPosition backup, CatalogView replayed) {
    return !(end().orElse(null) instanceof BlockId end)
        || end.cluster() == backup.cluster()
            && !replayed.includes(backup)
            && (chain.last().isEmpty() || end.position() < backup.position());
  }

  private static OptionalLong clusterOf(LogBlock head) {
    return head == null ? OptionalLong.empty() : OptionalLong.of(head.id().cluster());
  }

  /** Fills empty rows. */
  void replay(DraftRows rows) throws IOException, InterruptedException {
    replayChain(rows);
    doubtStores(rows);
    archivedRestore = rows.view(CatalogView::forced);
    requireNoOtherRestore(rows, "the archive");
  }

  private void replayChain(DraftRows rows) throws IOException, InterruptedException {
    end().ifPresent(end -> rows.moveTo(BlockId.origin(end.cluster())));
    if (chain.snapshot().orElse(null) instanceof Snapshot snapshot) {
      rows.moveTo(snapshot.at());
      context.archive().read(snapshot, rows::load);
    }
    if (!(chain.last().orElse(null) instanceof LogBlock last)) {
      doubts.add(end().isPresent() ? "only a snapshot is left" : "no archive is left");
      return;
    }
    if (!rows.at().equals(last.id())) {
      context.archive().replay(rows.at(), last, rows::apply);
      rows.apply(last);
    }
    if (head != null && head.previous().equals(last.id())) {
      rows.apply(head); // A paused leader may yet confirm it.
    }
    rows.moveTo(rows.at());
    List<String> forgetful = mayHaveForgotten(last);
    rows.view(
        view -> {
          doubt(view, last.home(), forgetful);
          return null;
        });
  }

  /** A backup, which may be null, is a witness like any node. */
  void doubtBackup(LogCall.BackupOwner backup, DraftRows replayed)
      throws IOException, InterruptedException {
    if (backup != null && !replayed.view(view -> view.accountsFor(backup.moment()))) {
      doubts.add("the backup has calls that the archive lacks");
    }
  }

  /**
   * Of two forced rebuilds that knew nothing of each other, the abandoned one may have the higher
   * positions. So these rows may not replace a keeper's, or any node's archive, of another such
   * rebuild.
   *
   * @param origin what to call the rows if no node has them
   */
  void requireNoOtherRestore(DraftRows rows, String origin)
      throws IOException, InterruptedException {
    // A crash may have taken a keeper's rows back to just before the block that marks the force.
    LogPosition own = rows.view(view -> view.forced() == null ? view.logPosition() : view.forced());
    if (own == null) {
      return;
    }
    var forced =
        context.ask(List.copyOf(knownPositions.keySet()), LogCall.FORCED, context.keeper());
    Map<String, LogPosition> held = restoresHeldBefore(own, rows);
    var others = new ArrayList<String>();
    var these = new ArrayList<String>();
    for (String node : knownPositions.keySet()) {
      if (rows.view(view -> view.hasSkipped(forced.get(node)) || view.hasSkipped(held.get(node)))) {
        others.add(node);
      } else if (knownPositions.get(node).hasReached(own)) {
        these.add(node);
      }
    }
    if (!others.isEmpty() || rows.view(view -> view.hasSkipped(archivedRestore))) {
      throw new RebuildRefused(
          "nothing was rebuilt, because what is left comes from two restores that knew nothing of each other: %s from one, and %s from the other. Stop the nodes of the restore that you give up, move all but `store` out of their folders, start them, and repeat this without its backups. If its archive is in a bucket, see \"Restore a second time\" in docs/recovery.md"
              .formatted(
                  others.isEmpty() ? "the archive" : others, these.isEmpty() ? origin : these));
    }
  }

  /** The last forced rebuild in each archive that has ended off the history of these rows. */
  private Map<String, LogPosition> restoresHeldBefore(LogPosition own, DraftRows rows)
      throws IOException, InterruptedException {
    List<String> behind =
        knownPositions.keySet().stream()
            .filter(node -> !knownPositions.get(node).hasReached(own))
            .toList();
    var held = new HashMap<String, LogPosition>();
    for (var disk : context.archive().newestOn(behind, own.cluster()).entrySet()) {
      LogBlock last = disk.getValue();
      if (last.position() < own.position() && rows.view(CatalogView::forced) != null) {
        if (!restoreByBase.containsKey(last.base())) {
          restoreByBase.put(last.base(), restoreOf(last));
        }
        held.put(disk.getKey(), restoreByBase.get(last.base()));
      }
    }
    return held;
  }

  /**
   * A position in the last forced rebuild before the block, or null. Each begins with a snapshot
   * that has the doubt. What has lost its snapshots can't be gone on from.
   */
  private LogPosition restoreOf(LogBlock last) throws InterruptedException {
    for (Snapshot snapshot : last.snapshots()) {
      try (var rows = new DraftRows(context.replica(), snapshot.at())) {
        context.archive().read(snapshot, rows::load);
        return rows.view(
            view ->
                new RebuildDoubt.OpenSince().read(view.rows()) > HistoryTable.forcedAt(view.rows())
                    ? view.logPosition()
                    : view.forced());
      } catch (IOException e) {
        LOG.warn("can't tell which restore {} is of: {}", snapshot, e.getMessage());
      }
    }
    return null;
  }

  private void doubtStores(DraftRows rows) throws IOException, InterruptedException {
    rows.read(this::foreignStores)
        .inWords()
        .ifPresent(foreign -> doubts.add(foreign + ", and --force takes their disks over"));
    String recorded = rows.read(Terms::read).location();
    if (!recorded.isEmpty() && !recorded.equals(location())) {
      doubts.add("%s is a copy of %s, where later calls may be".formatted(location(), recorded));
    }
  }

  private void doubt(CatalogView view, BlockHome home, List<String> forgetful) {
    if (head != null && head.position() > view.at().position()) {
      doubts.add("ZooKeeper has " + head + ", but the archive ends with " + view.at());
    }
    HistoryRollback.among(knownPositions, view)
        .ifPresent(evidence -> doubts.add(evidence.getMessage()));
    List<Long> former = FormerClusters.read(view.rows()).ids();
    doubts.removeIf(
        doubt -> chain.clusterOfDoubt().get(doubt) instanceof Long id && former.contains(id));
    if (home instanceof BlockHome.Holders) {
      doubtWitnesses(view, home.holders(), forgetful);
    }
  }

  /**
   * If fewer than two disks have the newest block that is known to be confirmed, all nodes without
   * it. Some disk has lost it, and a folder that was restored whole looks like one that lagged.
   */
  private List<String> mayHaveForgotten(LogBlock last) throws InterruptedException {
    long confirmed = Math.min(newestConfirmed(last), last.position());
    List<String> nodes = List.copyOf(knownPositions.keySet());
    var reached = new HashMap<>(context.archive().newestOn(nodes, last.id().cluster()));
    reached.values().removeIf(newest -> newest.position() < confirmed);
    return nodes.stream().filter(node -> reached.size() < 2 && !reached.containsKey(node)).toList();
  }

  /**
   * A leader chooses a block only once it has confirmed the one before. A rebuild does not wait.
   */
  private long newestConfirmed(LogBlock last) {
    long followed =
        Stream.concat(Stream.of(last), Stream.ofNullable(head))
            .filter(block -> !block.isFirst())
            .mapToLong(block -> block.previous().position())
            .reduce(0, Math::max);
    return knownPositions.values().stream()
        .flatMap(shown -> shown.all().stream())
        .filter(heard -> heard.cluster() == last.id().cluster())
        .mapToLong(LogPosition::position)
        .reduce(followed, Math::max);
  }

  /**
   * Any members may have stood in for the holders, so those that can't tell must be too few to have
   * confirmed a block. A node that has heard nothing of the cluster can't: its disk is new, or its
   * archive is a restored copy, which looks whole though it ends when it was copied. Nor can one
   * that may have forgotten a block, unless one disk was enough to confirm that.
   */
  private void doubtWitnesses(CatalogView view, List<String> holders, List<String> forgetful) {
    long cluster = view.at().cluster();
    boolean oneConfirms =
        Terms.read(view.rows()).copies().stream()
                .mapToLong(Terms.Promise::value)
                .max()
                .orElse(holders.size())
            == 1;
    LongestChain told =
        chain.answeredOnlyBy(
            node ->
                knownPositions.get(node) instanceof LogCall.KnownPositions shown
                    && shown.remembers(cluster)
                    && (oneConfirms || !forgetful.contains(node)));
    List<String> members =
        Stream.concat(holders.stream(), MembershipRecorder.listed(view.rows()).stream())
            .distinct()
            .toList();
    List<String> unsure = told.silentAmong(members);
    if (unsure.size() >= (oneConfirms ? 1 : 2) || unsure.containsAll(holders)) {
      doubts.add(
          unsure
              + " were members, and may have had a later block, but are away, blank or damaged, or"
              + " their archives are restored copies");
    }
  }

  /**
   * At least a jump ahead of all that is known, so that no position or id of a lost block is used
   * again. Only the time of day tells this rebuild from one that nobody here knows of, so it lands
   * on the clock's position, or whole jumps beyond that.
   */
  BlockId farBeyond(BlockId at) {
    long heard =
        knownPositions.values().stream()
            .flatMap(shown -> shown.all().stream())
            .mapToLong(LogPosition::position)
            .reduce(at.position(), Math::max);
    long known = Math.max(Math.max(heard, chain.highest()), head == null ? 0 : head.position());
    long byTime = Duration.between(EPOCH, context.clock().now()).toSeconds() * POSITIONS_A_SECOND;
    return at.jumpTo(byTime + JUMP * Math.max(0, Math.ceilDiv(known + JUMP - byTime, JUMP)));
  }
}
