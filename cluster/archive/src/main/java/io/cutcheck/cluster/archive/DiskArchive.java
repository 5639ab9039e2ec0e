package io.cutcheck.cluster.archive;

import io.cutcheck.cluster.archive.BlockHome.Holders;
import io.cutcheck.cluster.archive.Holder.Inventory;
import io.cutcheck.cluster.common.BackgroundTasks;
import io.cutcheck.cluster.common.Clock;
import io.cutcheck.cluster.common.Unavailable;
import io.cutcheck.cluster.peer.Member;
import io.cutcheck.cluster.peer.PeerEndpoint;
import io.cutcheck.cluster.peer.Peers;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Stream;

/** The archive on the disks of three nodes, the holders, which each block lists. */
public final class DiskArchive implements LogArchive {
  private static final Duration BETWEEN_CATCH_UPS = Duration.ofMillis(50);
  private static final Duration SCRUB_EVERY = Duration.ofHours(1);
  private static final Duration ASK_AGAIN_AFTER = Duration.ofMillis(100);
  private static final int OTHERS_A_TRIM = 8;
  private static final int NO_TERMS = 0;

  private final Clock clock;
  private final HolderDirectory holders;
  private final SnapshotFolder shelf;
  private final SnapshotFetcher snapshots;
  private final LocalHolder own;
  private final HolderChoice choice;
  private final BlockSender sender;

  /** What each node has been told to trim to, in its present session. */
  private final Map<String, List<Snapshot>> trimmed = new ConcurrentHashMap<>();

  private DiskArchive(Path folder, Peers peers, BackgroundTasks tasks) throws IOException {
    clock = tasks.clock();
    holders = new HolderDirectory(peers, tasks, this::own);
    shelf = SnapshotFolder.open(folder.resolve("snapshots"));
    snapshots = new SnapshotFetcher(holders, shelf);
    var log = new HolderLog(folder.resolve("log"), tasks.random());
    own =
        new LocalHolder(
            log,
            new HolderNames(folder.resolve("log").resolve("holder")),
            shelf,
            snapshots,
            holders);
    choice = new HolderChoice(holders);
    sender = new BlockSender(holders, choice);
    peers.onChange(trimmed::remove, trimmed::remove);
  }

  /** Reads the folder's log through, and needs no other node for that. */
  public static DiskArchive open(Path folder, Peers peers, BackgroundTasks tasks)
      throws IOException {
    var archive = new DiskArchive(folder, peers, tasks);
    tasks.once("noting this node's id", archive.own::noteName);
    tasks.once("watching this disk's former ids", archive.own::giveUpTakenNames);
    tasks.repeat("fetching the archive", BETWEEN_CATCH_UPS, archive.own::catchUp);
    tasks.repeat("scrubbing the archive", SCRUB_EVERY, archive.own::scrub);
    return archive;
  }

  private Holder own() {
    return own;
  }

  @Override
  public boolean isBlank(List<Member> nodes) throws IOException, InterruptedException {
    Peers peers = holders.peers();
    List<Member> members =
        Stream.concat(
                Stream.of(peers.self()), nodes.stream().filter(node -> !peers.isSelf(node.id())))
            .toList();
    Map<Member, Inventory> answers = holders.poll(members, Holder::inventory).all();
    boolean blank = answers.values().stream().allMatch(disk -> disk.ranges().isEmpty());
    List<String> silent =
        members.stream().filter(node -> !answers.containsKey(node)).map(Member::id).toList();
    if (blank && !silent.isEmpty()) {
      throw new Unavailable(silent + " have not said whether they hold a catalog");
    }
    return blank;
  }

  @Override
  public LogBlock found(long cluster, Optional<Snapshot> base, int level, byte[] payload) {
    return LogBlock.first(BlockId.origin(cluster), base, firstHome(List.of()), level, payload);
  }

  private Holders firstHome(List<String> earlier) {
    return new Holders(choice.next(earlier, _ -> true, false));
  }

  @Override
  public LogBlock next(LogBlock previous, Optional<Snapshot> stored, int level, byte[] payload) {
    return next(previous, stored, level, payload, NO_TERMS);
  }

  @Override
  public LogBlock next(
      LogBlock previous, Optional<Snapshot> stored, int level, byte[] payload, int copies) {
    List<String> listed =
        choice.next(
            renamed(previous.home().holders()),
            node -> sender.lastReceipt(node).isPresent(),
            copies == 1);
    return previous.next(stored, new Holders(listed), level, payload);
  }

  /** A holder that is away gives its place to the member that has its disk. */
  private List<String> renamed(List<String> listed) {
    return listed.stream()
        .map(id -> holders.peers().find(id).isPresent() ? id : heirOf(id))
        .distinct()
        .toList();
  }

  private String heirOf(String id) {
    return holders.all().stream()
        .filter(
            node -> sender.lastReceipt(node).filter(last -> last.names().contains(id)).isPresent())
        .map(Member::id)
        .findFirst()
        .orElse(id);
  }

  @Override
  public void confirm(LogBlock block) throws IOException, InterruptedException {
    confirm(block, NO_TERMS);
  }

  @Override
  public Optional<Confirmation> confirm(LogBlock block, int copies)
      throws IOException, InterruptedException {
    return Optional.of(sender.confirm(block, copies == 1));
  }

  @Override
  public List<String> presentHolders(LogBlock block) throws InterruptedException {
    var ids = new ArrayList<>(block.home().holders());
    var away = new ArrayList<>(ids);
    away.removeIf(id -> holders.peers().find(id).isPresent());
    if (!away.isEmpty()) {
      List<Member> others = holders.all().stream().filter(it -> !ids.contains(it.id())).toList();
      for (var disk : holders.poll(others, Holder::inventory).all().entrySet()) {
        if (disk.getValue().names().stream().filter(away::contains).findFirst().orElse(null)
            instanceof String former) {
          away.remove(former);
          ids.set(ids.indexOf(former), disk.getKey().id());
        }
      }
    }
    return ids;
  }

  @Override
  public void requireNothingAfter(LogBlock head, Collection<String> members, Duration patience)
      throws IOException, InterruptedException {
    long startedAtNanos = clock.nanoTime();
    Map<String, Inventory> answers = new TreeMap<>();
    while (true) {
      List<Member> unheard =
          holders.all().stream().filter(node -> !answers.containsKey(node.id())).toList();
      for (var answer : holders.poll(unheard, Holder::inventory).all().entrySet()) {
        for (Holder.Range range : answer.getValue().ranges()) {
          BlockSender.requireNothingAfter(head, answer.getKey(), range.last());
        }
        answers.put(answer.getKey().id(), answer.getValue());
      }
      Set<String> heard = DiskSurvey.namesOf(answers);
      if (heard.containsAll(members) && heard.containsAll(head.home().holders())
          || clock.hasElapsed(patience, startedAtNanos)) {
        break;
      }
      clock.sleep(ASK_AGAIN_AFTER);
    }
    Optional<String> unsure = DiskSurvey.whyUnsure(head, answers);
    if (unsure.isPresent()) {
      throw new Unavailable(
          "the catalog may have gone back: %s. Start them".formatted(unsure.get()));
    }
  }

  @Override
  public void replay(BlockId after, LogBlock head, BlockVisitor visitor)
      throws IOException, InterruptedException {
    if (!after.equals(head.id())) {
      new BlockFetcher(holders, head.home().holders()).replay(after, head.previous(), visitor);
    }
  }

  @Override
  public boolean wantsSnapshot(LogBlock confirmed) {
    // Beside a complete holder, one that is stuck is only cut off, and snapshots would not help.
    return confirmed.wantsSnapshot()
        || !holdersThatAre(Holder.State.STUCK, confirmed).isEmpty()
            && holdersThatAre(Holder.State.COMPLETE, confirmed).isEmpty();
  }

  private List<Member> holdersThatAre(Holder.State state, LogBlock confirmed) {
    return holders.all().stream()
        .filter(node -> confirmed.home().holders().contains(node.id()))
        .filter(node -> sender.lastReceipt(node).filter(last -> last.state() == state).isPresent())
        .toList();
  }

  @Override
  public Snapshot store(
      BlockId at, int level, Optional<BlockHome> home, SnapshotFile.ContentWriter rows)
      throws IOException, InterruptedException {
    return store(at, level, home, rows, NO_TERMS);
  }

  @Override
  public Snapshot store(
      BlockId at, int level, Optional<BlockHome> home, SnapshotFile.ContentWriter rows, int copies)
      throws IOException, InterruptedException {
    List<Snapshot> before = shelf.list();
    Snapshot snapshot = shelf.write(at, level, rows);
    try {
      List<String> listed = home.map(BlockHome::holders).orElse(List.of());
      new SnapshotSender(holders, choice, copies == 1).spread(snapshot, listed);
      return snapshot;
    } catch (IOException | InterruptedException e) {
      shelf.removeIf(failed -> failed.equals(snapshot) && !before.contains(snapshot));
      throw e;
    }
  }

  @Override
  public void read(Snapshot snapshot, SnapshotFile.ContentReader rows)
      throws IOException, InterruptedException {
    fetchSound(snapshot);
    try (InputStream in = Files.newInputStream(shelf.fileOf(snapshot))) {
      SnapshotFile.read(in, rows);
    }
  }

  private void fetchSound(Snapshot snapshot) throws IOException, InterruptedException {
    if (!shelf.verify(snapshot)) {
      snapshots.fetch(snapshot, List.of());
    }
  }

  /** Former holders are told too. One that does not answer is told the next time. */
  @Override
  public void trim(LogBlock confirmed) throws InterruptedException {
    List<Snapshot> named = confirmed.snapshots();
    if (named.size() == 2) {
      List<Member> untold =
          Stream.concat(holders.all().stream().filter(this::mayHoldBlocks), someNeverTold())
              .filter(node -> !named.equals(trimmed.get(node.id())))
              .toList();
      HolderPoll<Boolean> poll =
          holders.poll(
              untold,
              holder -> {
                holder.trim(named);
                return true;
              });
      poll.all().keySet().forEach(node -> trimmed.put(node.id(), named));
    }
  }

  /** Of a large cluster's nodes, nearly none does, and one word to each of the others is enough. */
  private boolean mayHoldBlocks(Member node) {
    return !holders.peers().isLarge()
        || node.runsZooKeeper()
        || sender.lastReceipt(node).isPresent();
  }

  /** A new leader has told nobody, and has no time for a thousand handshakes. */
  private Stream<Member> someNeverTold() {
    List<Member> rest =
        holders.all().stream()
            .filter(node -> !trimmed.containsKey(node.id()) && !mayHoldBlocks(node))
            .toList();
    return Peers.rank(Long.toString(clock.nanoTime()), rest).stream().limit(OTHERS_A_TRIM);
  }

  @Override
  public LongestChain survey(OptionalLong cluster) throws InterruptedException {
    LongestChain found = new DiskSurvey(holders, this::fetchSound).run(cluster);
    // The new history lists only the holders that are here, so a lone one would do from then on.
    List<String> listed = found.last().map(last -> last.home().holders()).orElse(List.of());
    return choice.suffice(holders.all(), listed, false)
        ? found
        : found.withDoubt("later calls would be on one disk, where the holders were " + listed);
  }

  @Override
  public Map<String, LogBlock> newestOn(List<String> nodes, long cluster)
      throws InterruptedException {
    var newest = new TreeMap<String, LogBlock>();
    holders
        .poll(holders.peers().live(nodes), disk -> newestOn(disk, cluster))
        .all()
        .forEach((node, blocks) -> blocks.forEach(block -> newest.put(node.id(), block)));
    return newest;
  }

  private static List<LogBlock> newestOn(Holder disk, long cluster) throws IOException {
    return disk.inventory().newestOf(cluster).orElse(null) instanceof BlockId last
        ? disk.read(last.position(), last, true)
        : List.of();
  }

  /** A chain that has grown meanwhile takes this block's slot, so holders refuse it. */
  @Override
  public LogBlock restart(LongestChain chain, Snapshot base, int level, byte[] payload) {
    List<String> present =
        chain.last().stream()
            .flatMap(last -> last.home().holders().stream())
            .filter(
                node ->
                    chain.silentAmong(List.of(node)).isEmpty()
                        && holders.peers().find(node).isPresent())
            .toList();
    return LogBlock.first(base.at(), Optional.of(base), firstHome(present), level, payload);
  }

  @Override
  public boolean isUnderReplicated(LogBlock confirmed) {
    List<String> listed = confirmed.home().holders();
    List<Member> complete =
        holdersThatAre(Holder.State.COMPLETE, confirmed).stream()
            .filter(node -> !holders.peers().draining().contains(node.id()))
            .toList();
    List<Member> wanted = choice.wanted(listed);
    return complete.size() < Math.max(listed.size(), wanted.size())
        || choice.lieCloserThan(complete, wanted);
  }

  @Override
  public boolean isCatchingUp() {
    return own.isCatchingUp();
  }

  @Override
  public List<PeerEndpoint> endpoints() {
    return RemoteHolder.endpoints(own, shelf);
  }
}
