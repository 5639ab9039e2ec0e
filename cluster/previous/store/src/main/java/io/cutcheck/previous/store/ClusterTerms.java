package io.cutcheck.previous.store;

import com.fasterxml.jackson.databind.JsonNode;
import io.cutcheck.previous.catalog.Catalog;
import io.cutcheck.previous.catalog.TermsTable.Promise;
import io.cutcheck.previous.catalog.TermsTable.Promises;
import io.cutcheck.cluster.common.BackgroundTasks;
import io.cutcheck.cluster.common.Unavailable;
import io.cutcheck.cluster.peer.Member;
import io.cutcheck.cluster.peer.PeerEndpoint;
import io.cutcheck.cluster.peer.Peers;
import io.cutcheck.cluster.peer.Transport;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.locks.ReentrantLock;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The number of copies and the retention time by which the cluster goes: the highest that any node
 * has promised by its flags. So one node's flags can raise them, and never lower them.
 *
 * <p>The catalog remembers a promise while its nodes are away. It ends when they have all been
 * started with less. If some never return, it ends once more nodes have withdrawn it than are away.
 *
 * <p>Members are also asked themselves, since a catalog that was restored may lack their promise.
 * An older version does not tell its retention, so nothing expires here while such a node is about.
 */
public final class ClusterTerms {
  private static final Logger LOG = LoggerFactory.getLogger(ClusterTerms.class);
  private static final String PATH = "/peer/terms";
  private static final String NEW_IN_2_0 = "/peer/jobs/activity";
  private static final int USUAL_COPIES = 3;
  private static final int MOST_NAMED = 5;
  private static final int MOST_ASKED = 50;
  private static final Duration LOOK_AGAIN = Duration.ofSeconds(15);
  private static final Duration ASK_AGAIN = Duration.ofSeconds(1);
  private static final Duration SILENCE = Duration.ofSeconds(5);
  private static final Duration A_RESTART = Duration.ofMinutes(1);
  private static final Duration FOR_EVER = Duration.ofDays(1_000_000);

  /**
   * What one node's flags say.
   *
   * @param leavesTombstones null unless it is of an older version
   */
  record Terms(int copies, long retentionMillis, Boolean leavesTombstones) {
    boolean areOfAnOlderVersion() {
      return retentionMillis == FOR_EVER.toMillis();
    }
  }

  private final Catalog catalog;
  private final Peers peers;
  private final BackgroundTasks tasks;
  private final Terms own;
  private final Map<Member, Terms> answers = new ConcurrentHashMap<>();
  private final Semaphore changes = new Semaphore(0);
  private final Consumer<String> watcher = _ -> changes.release();
  private final AtomicBoolean following = new AtomicBoolean();
  private final ReentrantLock reading = new ReentrantLock();
  private volatile Promises recorded = Promises.NONE;
  private volatile String promisedTo;
  private List<Member> departed = List.of();
  private List<Promise> reported = List.of();

  public ClusterTerms(Catalog catalog, Peers peers, StoreSettings settings, BackgroundTasks tasks) {
    this.catalog = catalog;
    this.peers = peers;
    this.tasks = tasks;
    own = new Terms(settings.copies(), settings.retention().toMillis(), null);
  }

  /** One node's flag raises them no further than the cluster can go, or it would stop uploads. */
  public int copies() {
    var byNode = new HashMap<>(Map.of(peers.self().id(), (long) own.copies()));
    answers.forEach((node, terms) -> byNode.merge(node.id(), (long) terms.copies(), Math::max));
    for (Promise promise : recorded.copies()) {
      promise.nodes().forEach(node -> byNode.merge(node, promise.value(), Math::max));
    }
    List<Long> values = byNode.values().stream().sorted(Comparator.reverseOrder()).toList();
    long seconded = values.get(Math.min(1, values.size() - 1));
    long possible = Math.max(USUAL_COPIES, peers.workers().size());
    return (int) Math.max(seconded, Math.min(values.getFirst(), possible));
  }

  /** For an error: why more copies are needed than this node's flag says, if that is so. */
  String whyMoreCopies() {
    String advice =
        ". %s promised --copies %d. To go on with %d, start a node once with that and each such"
            + " --id";
    return recorded.copies().stream()
        .filter(promise -> promise.value() > own.copies() && copies() > own.copies())
        .max(Comparator.comparingLong(Promise::value))
        .map(it -> advice.formatted(String.join(", ", it.nodes()), it.value(), own.copies()))
        .orElse("");
  }

  /** For ever, while some member's promise is not known. */
  public Duration retention() {
    return unasked().isEmpty() ? Duration.ofMillis(longestRetention()) : FOR_EVER;
  }

  boolean hasAskedAll() {
    return unasked().isEmpty();
  }

  public boolean mayHaveOlderNodes() {
    return !hasAskedAll() || peers.all().stream().anyMatch(this::isOfAnOlderVersion);
  }

  /** False while that is not known. */
  boolean isOfAnOlderVersion(Member node) {
    return answers.get(node) instanceof Terms terms && terms.areOfAnOlderVersion();
  }

  Promises recorded() {
    return recorded;
  }

  /** This node's flag, which only says how often it looks for what has expired. */
  public Duration ownRetention() {
    return Duration.ofMillis(own.retentionMillis());
  }

  public PeerEndpoint endpoint() {
    return PeerEndpoint.get(PATH, _ -> own);
  }

  /** Reads the terms, and keeps them current from now on. */
  public void follow() throws Unavailable {
    refresh();
    if (!following.getAndSet(true)) {
      peers.onChange(watcher, watcher);
      tasks.repeat("the cluster's terms", Duration.ofMillis(100), this::keepCurrent);
    }
  }

  /** Records this node's flags. Called once it is known to be in the right cluster. */
  public void promise() throws Unavailable {
    String id = catalog.id();
    if (recorded.kernels().isEmpty()) {
      hearAnotherKernel(); // So that a second machine is remembered before it is ready.
    }
    record();
    promisedTo = id;
    if (own.copies() < USUAL_COPIES) {
      unasked().forEach(this::ask); // Before this node takes an upload that was promised more.
    }
    refresh();
  }

  private void hearAnotherKernel() {
    for (Member node : KnownMachines.onOtherKernels(peers).limit(USUAL_COPIES).toList()) {
      ask(node);
      if (answers.containsKey(node)) {
        return;
      }
    }
  }

  void refresh() throws Unavailable {
    reading.lock(); // Or an earlier reading could replace a later one.
    try {
      recorded = catalog.terms().readAndWatch(watcher);
    } finally {
      reading.unlock();
    }
  }

  private void record() throws Unavailable {
    catalog
        .terms()
        .update(
            all ->
                new Promises(
                    revised(all.copies(), own.copies()),
                    revised(all.retentionMillis(), own.retentionMillis()),
                    KnownMachines.revisedHosts(all.machines(), peers),
                    KnownMachines.revisedKernels(all.kernels(), peers, answers.keySet())));
  }

  private void keepCurrent() throws Unavailable, InterruptedException {
    changes.drainPermits();
    unasked().forEach(this::ask);
    noteOlderVersions();
    answers.entrySet().removeIf(answer -> !counts(answer.getKey(), answer.getValue()));
    if (catalog.id().equals(promisedTo)) {
      record();
    }
    refresh();
    report();
    tasks.clock().<Boolean>await(unasked().isEmpty() ? LOOK_AGAIN : ASK_AGAIN, changes::tryAcquire);
  }

  /** Each is noted once more when it has left. What is stored after the last is beyond doubt. */
  private void noteOlderVersions() throws Unavailable {
    List<Member> older = answers.keySet().stream().filter(this::isOfAnOlderVersion).toList();
    List<Member> gone = older.stream().filter(node -> !isMember(node)).toList();
    List<Member> recent =
        older.stream().filter(node -> !gone.contains(node) || !departed.contains(node)).toList();
    if (!recent.isEmpty()) {
      catalog.missing().noteOlderVersion(recent.stream().allMatch(this::leavesTombstones));
      if (gone.size() == older.size()) {
        catalog.clock().step();
      }
    } else if (!older.isEmpty()) {
      catalog.missing().noteDepartedVersion();
    }
    departed = gone;
  }

  /** Whether a node of version 1.0 is a member, as far as this one has heard. */
  boolean hasVersionOne() {
    return answers.entrySet().stream()
        .anyMatch(
            it ->
                isOfAnOlderVersion(it.getKey())
                    && !Boolean.TRUE.equals(it.getValue().leavesTombstones())
                    && isMember(it.getKey()));
  }

  private boolean leavesTombstones(Member node) {
    return Boolean.TRUE.equals(answers.get(node).leavesTombstones());
  }

  private boolean isMember(Member node) {
    return peers.find(node.id()).equals(Optional.of(node));
  }

  private List<Member> unasked() {
    return peers.all().stream()
        .limit(MOST_ASKED)
        .filter(node -> !peers.isSelf(node.id()) && !answers.containsKey(node))
        .toList();
  }

  private void ask(Member node) {
    try {
      answers.put(node, termsOf(node));
    } catch (IOException e) {
      LOG.debug("{} is asked for its terms again soon", node.id(), e);
    }
  }

  private Terms termsOf(Member node) throws IOException {
    try {
      return peers.get(node, PATH, Terms.class, SILENCE);
    } catch (IOException e) {
      if (!Transport.ErrorReply.isUnknownCall(e)) {
        throw e;
      }
    }
    // An older version tells its copies only in a call that touches every node.
    int copies =
        own.copies() < USUAL_COPIES
            ? peers.get(node, "/v1/cluster", JsonNode.class, SILENCE).at("/replicas/wanted").asInt()
            : 0;
    return new Terms(copies, FOR_EVER.toMillis(), isKnownToBeOf20(node));
  }

  private boolean isKnownToBeOf20(Member node) {
    try {
      peers.post(node, NEW_IN_2_0, List.of(), JsonNode.class, SILENCE);
      return true;
    } catch (IOException e) {
      LOG.debug("{} counts as a node of version 1.0", node.id(), e);
      return false;
    }
  }

  private boolean counts(Member node, Terms terms) {
    return isMember(node) || terms.areOfAnOlderVersion() && peers.leftWithin(node.id(), A_RESTART);
  }

  private long longestRetention() {
    long asked =
        answers.values().stream()
            .mapToLong(Terms::retentionMillis)
            .reduce(own.retentionMillis(), Math::max);
    return recorded.retentionMillis().stream().mapToLong(Promise::value).reduce(asked, Math::max);
  }

  /** The promises of one setting, once this node's flag has this value. */
  private List<Promise> revised(List<Promise> promises, long value) {
    String self = peers.self().id();
    long former =
        promises.stream()
            .filter(p -> p.nodes().contains(self))
            .mapToLong(Promise::value)
            .max()
            .orElse(0);
    var all = new ArrayList<>(promises);
    if (all.stream().noneMatch(promise -> promise.value() == value)) {
      all.add(new Promise(value, List.of(), List.of()));
    }
    var revised = new ArrayList<Promise>();
    for (Promise promise : all) {
      var nodes = new TreeSet<>(promise.nodes());
      var withdrawn = new TreeSet<>(promise.withdrawn());
      if (promise.value() != value) {
        nodes.remove(self);
      } else if (!nodes.contains(self) && (nodes.size() < MOST_NAMED || dropOneThatIsAway(nodes))) {
        nodes.add(self);
      }
      if (promise.value() <= value) {
        withdrawn.remove(self);
      } else if (promise.value() <= former && withdrawn.size() <= MOST_NAMED) {
        withdrawn.add(self);
      }
      boolean outvoted =
          withdrawn.size() > nodes.size()
              && nodes.stream()
                  .noneMatch(
                      node ->
                          peers.isSelf(node)
                              || peers.find(node).isPresent()
                              || peers.leftWithin(node, A_RESTART));
      if (!nodes.isEmpty() && !outvoted) {
        revised.add(new Promise(promise.value(), List.copyOf(nodes), List.copyOf(withdrawn)));
      }
    }
    return revised;
  }

  private boolean dropOneThatIsAway(Set<String> nodes) {
    return nodes.stream()
        .filter(node -> peers.find(node).isEmpty())
        .findFirst()
        .map(nodes::remove)
        .orElse(false);
  }

  private void report() {
    Promises now = recorded;
    List<Promise> copies = now.copies().stream().filter(p -> p.value() > own.copies()).toList();
    List<Promise> times =
        now.retentionMillis().stream().filter(p -> p.value() > own.retentionMillis()).toList();
    List<Promise> higher = Stream.concat(copies.stream(), times.stream()).toList();
    if (!higher.equals(reported)) {
      reported = higher;
      String advice =
          "{} have promised {}, which overrules this node's flag until they are started with less";
      copies.forEach(p -> LOG.warn(advice, p.nodes(), "--copies " + p.value()));
      times.forEach(p -> LOG.warn(advice, p.nodes(), "--retention " + p.value() / 1000 + "s"));
    }
  }
}
