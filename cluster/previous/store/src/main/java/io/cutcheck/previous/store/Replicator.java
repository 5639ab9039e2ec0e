package io.cutcheck.previous.store;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import io.cutcheck.previous.catalog.RunEntry;
import io.cutcheck.previous.catalog.RunManifest;
import io.cutcheck.cluster.common.BackgroundTasks;
import io.cutcheck.cluster.common.Blob;
import io.cutcheck.cluster.common.ProtocolLog;
import io.cutcheck.cluster.common.Unavailable;
import io.cutcheck.cluster.peer.Member;
import io.cutcheck.cluster.peer.Peers;
import io.cutcheck.previous.store.ReplicaFetcher.Held;
import io.cutcheck.previous.store.ReplicaFetcher.Hold;
import io.cutcheck.previous.store.ReplicaFetcher.Relay;
import io.cutcheck.previous.store.ReplicaFetcher.Relayed;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.function.Predicate;
import java.util.stream.Stream;

/**
 * Gets files onto a majority of a run's replicas, which must span two machines and two zones
 * wherever the cluster has two. It returns as soon as the majority has confirmed; the last copy
 * finishes in the background, or else is left to repair.
 */
public final class Replicator {
  private static final Duration HEDGE_AFTER = Duration.ofMillis(1500);

  /**
   * A large file gets longer. On a busy core it may rightly go this slowly, and a spare copy would
   * slow it more.
   */
  private static final long SLOW_BYTES_A_MILLISECOND = 30_000;

  private static final Duration LONGEST_COPY = Duration.ofMinutes(10);
  private static final Duration SPARE_FOR = Duration.ofSeconds(10);
  private static final Duration SECOND_TRY = Duration.ofSeconds(20);

  private record Answer(Member node, Held held, Throwable failure) {}

  private final Peers peers;
  private final ReplicaFetcher copies;
  private final GarbageCollector collector;
  private final RepairQueue repairs;
  private final ClusterTerms terms;
  private final StallGuard guard;
  private final BackgroundTasks tasks;
  private final Cache<String, Boolean> spared;
  private final WriterPauses pauses;

  Replicator(
      Peers peers,
      ReplicaFetcher copies,
      GarbageCollector collector,
      RepairQueue repairs,
      ClusterTerms terms,
      StallGuard guard,
      BackgroundTasks tasks) {
    this.tasks = tasks;
    this.spared =
        Caffeine.newBuilder()
            .ticker(tasks.clock()::nanoTime)
            .expireAfterWrite(SPARE_FOR)
            .executor(Runnable::run)
            .build();
    this.peers = peers;
    this.copies = copies;
    this.collector = collector;
    this.repairs = repairs;
    this.terms = terms;
    this.guard = guard;
    this.pauses = new WriterPauses(tasks.clock());
  }

  WriterPauses pauses() {
    return pauses;
  }

  int wanted() {
    return terms.copies();
  }

  int majority() {
    return wanted() / 2 + 1;
  }

  /** For a while, new runs' copies go elsewhere if they can: the node has other bytes to move. */
  public void spare(String node) {
    spared.put(node, true);
  }

  /**
   * Finds replicas for a new run, whose trace this node has just kept. This node comes first, and
   * then the one that has the bytes already, unless that would waste a zone or a machine.
   */
  public List<String> place(String run, Blob trace, Optional<String> hasBytes, Set<String> draining)
      throws IOException, InterruptedException {
    var nodes = new ArrayList<>(List.of(peers.self()));
    hasBytes
        .flatMap(peers::find)
        .filter(node -> !peers.isSelf(node.id()))
        .filter(node -> !Spread.fallsShort(List.of(peers.self(), node), peers.workers(), 2))
        .ifPresent(nodes::add);
    nodes.addAll(
        ReplicaPlacement.candidates(
            peers, run, List.copyOf(nodes), Set.copyOf(spared.asMap().keySet())));
    nodes.removeIf(node -> draining.contains(node.id()));
    List<String> first = nodes.stream().limit(wanted()).map(Member::id).toList();
    var request = new Hold(run, List.of(trace), first, true).ofFirstUpload();
    List<Member> staying =
        peers.workers().stream().filter(node -> !draining.contains(node.id())).toList();
    if (majority() > 1) {
      KnownMachines.requireTwo(terms.recorded(), staying, draining);
    }
    return gather(request, nodes, staying, true).stream()
        .sorted((a, b) -> Boolean.compare(peers.isSelf(b), peers.isSelf(a)))
        .toList();
  }

  /**
   * Returns once a majority of the run's replicas have the file synced and know it to be sound.
   *
   * @param justKept whether this node has just written it, and so need not read it through
   * @param cluster the nodes by whose machines and zones the majority is judged
   */
  public void spread(RunEntry run, Blob file, boolean justKept, List<Member> cluster)
      throws IOException, InterruptedException {
    List<String> replicas = run.record().replicas();
    var nodes = Stream.concat(Stream.of(peers.self().id()), replicas.stream()).distinct().toList();
    List<Member> live = peers.live(replicas);
    if (live.size() < wanted()) {
      repairs.lacking(run.name());
    }
    gather(new Hold(run.name(), List.of(file), nodes, true), live, cluster, justKept);
  }

  /** Serves a request to hold files, from a peer or from this node. */
  public Held hold(Hold request) throws IOException, InterruptedException {
    // A writer does not wait for one node anyway, and may have no other.
    return request.thorough()
        ? holdForWriter(request)
        : guard.call(copies.lacksAny(request), () -> holdWithManifest(request));
  }

  /** A writer sends the manifest itself. A repaired copy does not count until it has one. */
  private Held holdWithManifest(Hold request) throws IOException, InterruptedException {
    if (collector.hasManifest(request.run())) {
      return holdHere(request);
    }
    Optional<RunManifest> before = collector.latestManifest(request.run());
    Held held = holdHere(request);
    collector.addManifest(request.run(), before);
    return held;
  }

  private Held holdForWriter(Hold request) throws IOException, InterruptedException {
    pauses.await(request.run());
    return holdHere(request);
  }

  private Held holdHere(Hold request) throws IOException, InterruptedException {
    repairs.sharedWith(request.run(), request.nodes());
    return copies.hold(request);
  }

  /** Serves a peer that wants a second opinion of a replica. */
  public Relayed relay(Relay relay) {
    try {
      Member node = peers.find(relay.node()).orElseThrow(() -> new Unavailable("it has left"));
      return new Relayed(peers.post(node, "/peer/hold", relay.request(), Held.class, SECOND_TRY));
    } catch (IOException e) {
      return new Relayed(null);
    }
  }

  Relayed askThrough(Member witness, Member node, Hold request) throws IOException {
    // A throttled copy could outlast the witness's patience, and pass for silence.
    var relay = new Relay(node.id(), request.pacedIf(false));
    return peers.post(witness, "/peer/relay", relay, Relayed.class, SECOND_TRY.multipliedBy(2));
  }

  Held ask(Member node, Hold request) throws IOException, InterruptedException {
    return peers.isSelf(node.id())
        ? hold(request)
        : peers.post(node, "/peer/hold", request, Held.class, LONGEST_COPY);
  }

  /**
   * Asks the first nodes, and one more for each that fails or dawdles. Names the confirmed first.
   */
  private List<String> gather(
      Hold request, List<Member> nodes, List<Member> cluster, boolean justKept)
      throws IOException, InterruptedException {
    int wanted = wanted();
    int majority = wanted / 2 + 1;
    Predicate<List<Member>> suffice =
        some -> some.size() >= majority && (majority == 1 || Spread.survivesOneLoss(some, cluster));
    var spares = new ArrayList<>(nodes);
    var answers = new LinkedBlockingQueue<Answer>();
    var confirmed = new ArrayList<Member>();
    var pending = new ArrayList<Member>();
    var failures = new ArrayList<String>();
    boolean slow = false;
    Duration patience =
        HEDGE_AFTER.plusMillis(request.files().getFirst().bytes() / SLOW_BYTES_A_MILLISECOND);
    while (true) {
      var asked = new ArrayList<>(confirmed);
      asked.addAll(pending);
      while (!spares.isEmpty() && (slow || asked.size() < wanted || !suffice.test(asked))) {
        boolean forSpread = !slow && asked.size() >= wanted;
        Member node =
            Spread.farthest(slow ? confirmed : asked, forSpread ? spares : trusted(spares));
        if (forSpread
            && !Spread.fallsShort(
                asked, Stream.concat(asked.stream(), Stream.of(node)).toList(), 2)) {
          break;
        }
        slow = false;
        spares.remove(node);
        pending.add(node);
        asked.add(node);
        Hold hold = justKept && peers.isSelf(node.id()) ? request.byName() : request;
        tasks.once("a copy", () -> answers.add(answer(node, hold)));
      }
      if (suffice.test(confirmed)) {
        repairs.sharedWith(request.run(), asked.stream().map(Member::id).toList());
        List<Member> replicas = widest(confirmed, pending, wanted);
        if (replicas.size() < wanted
            || !ReplicaPlacement.fartherApart(peers, request.run(), replicas, wanted).isEmpty()) {
          repairs.lacking(request.run());
        }
        return replicas.stream().map(Member::id).toList();
      }
      if (!suffice.test(asked)) {
        String what =
            asked.size() < majority
                ? "fewer than " + majority + " nodes"
                : "only one machine or zone";
        throw new Unavailable(
            what + " can store " + request.run() + " now " + failures + terms.whyMoreCopies());
      }
      if (tasks.isClosed()) {
        throw new Unavailable("the node is stopping");
      }
      Answer answer = tasks.clock().await(patience, answers::poll);
      slow = answer == null;
      if (answer != null) {
        pending.remove(answer.node());
        if (answer.failure() == null) {
          ProtocolLog.receiveConfirmation(answer.held().messageId());
          confirmed.add(answer.node());
        } else {
          failures.add(answer.failure().getMessage());
        }
      }
    }
  }

  /** Those that have not just failed a call, unless all have. */
  private List<Member> trusted(List<Member> nodes) {
    var trusted =
        nodes.stream().filter(node -> peers.isSelf(node.id()) || peers.trusts(node.id())).toList();
    return trusted.isEmpty() ? nodes : trusted;
  }

  private static List<Member> widest(List<Member> confirmed, List<Member> pending, int wanted) {
    var chosen = new ArrayList<>(ReplicaPlacement.candidates(List.of(), confirmed));
    chosen.addAll(ReplicaPlacement.candidates(List.copyOf(chosen), pending));
    return chosen.subList(0, Math.min(wanted, chosen.size()));
  }

  private Answer answer(Member node, Hold request) {
    try {
      return new Answer(
          node, peers.isSelf(node.id()) ? holdForWriter(request) : ask(node, request), null);
    } catch (IOException | InterruptedException | RuntimeException | Error e) {
      repairs.lacking(request.run());
      return new Answer(node, null, e);
    }
  }
}
