package io.cutcheck.cluster.store.policy;

import io.cutcheck.cluster.catalog.Catalog;
import io.cutcheck.cluster.catalog.cluster.ReviseTerms;
import io.cutcheck.cluster.catalog.cluster.Terms;
import io.cutcheck.cluster.catalog.cluster.Terms.Promise;
import io.cutcheck.cluster.catalog.node.CountAbsent;
import io.cutcheck.cluster.catalog.node.DrainList;
import io.cutcheck.cluster.catalog.node.Layout;
import io.cutcheck.cluster.catalog.node.NodePromises;
import io.cutcheck.cluster.catalog.node.NodePromises.Flag;
import io.cutcheck.cluster.common.BackgroundTasks;
import io.cutcheck.cluster.common.Unavailable;
import io.cutcheck.cluster.peer.Member;
import io.cutcheck.cluster.peer.PeerEndpoint;
import io.cutcheck.cluster.peer.Peers;
import io.cutcheck.cluster.store.ParallelCalls;
import io.cutcheck.cluster.store.StoreSettings;
import io.cutcheck.cluster.store.StoreView;
import io.cutcheck.cluster.store.StoreViewReader;
import java.io.IOException;
import java.time.Duration;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Semaphore;
import java.util.function.LongFunction;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The number of copies and the retention time by which the cluster goes: the highest that any node
 * has promised by its flags. So one node's flags can raise them, and never lower them.
 *
 * <p>Each node records its own {@link PromisedSetting}. A blank cluster has no place for them, so
 * each node keeps a draft of the terms, with those of the members that it has seen. The first to
 * write records its draft.
 */
public final class StoragePolicy {
  private static final Logger LOG = LoggerFactory.getLogger(StoragePolicy.class);
  private static final String PATH = "/peer/terms";
  private static final int USUAL_COPIES = 3;
  private static final int MOST_ASKED = 50;
  private static final int ATTEMPTS = 20;
  private static final Duration LOOK_AGAIN = Duration.ofSeconds(15);
  private static final Duration LOOK_AGAIN_SOON = Duration.ofSeconds(1);

  /** What one node's flags say. */
  record Flags(int copies, long retentionMillis, long passedRetentionMillis) {}

  private record Span(Layout layout, List<Member> workers, boolean holds) {}

  private final Catalog catalog;
  private final Peers peers;
  private final StoreViewReader views;
  private final BackgroundTasks tasks;
  private final Flags own;
  private final Map<Member, Flags> answers = new ConcurrentHashMap<>();
  private final Semaphore changes = new Semaphore(0);
  private volatile Span span = new Span(Layout.NONE, List.of(), true);
  private volatile String promisedTo;
  private volatile String declaredTo;
  private volatile Terms draft = Terms.NONE;
  private List<Promise> reported = List.of();

  public StoragePolicy(
      Catalog catalog,
      Peers peers,
      StoreViewReader views,
      StoreSettings settings,
      BackgroundTasks tasks) {
    this.catalog = catalog;
    this.peers = peers;
    this.views = views;
    this.tasks = tasks;
    own =
        new Flags(
            settings.copies(),
            settings.retention().toMillis(),
            settings.passedRetention().toMillis());
  }

  /** One node's flag raises them no further than the cluster can go, or it would stop uploads. */
  public int copies() {
    var byNode = new HashMap<>(Map.of(peers.self().id(), (long) own.copies()));
    for (Promise promise : views.terms().copies()) {
      promise.nodes().forEach(node -> byNode.merge(node, promise.value(), Math::max));
    }
    List<Long> values = byNode.values().stream().sorted(Comparator.reverseOrder()).toList();
    long seconded = values.get(Math.min(1, values.size() - 1));
    long possible = Math.max(USUAL_COPIES, peers.workers().size());
    return (int) Math.max(seconded, Math.min(values.getFirst(), possible));
  }

  public int majority() {
    return copies() / 2 + 1;
  }

  /** For an error: why more copies are needed than this node's flag says, if that is so. */
  public String whyMoreCopies() {
    String advice =
        ". %s promised --copies %d. To go on with %d, start a node once with that and each such"
            + " --id";
    return views.terms().copies().stream()
        .filter(promise -> promise.value() > own.copies() && copies() > own.copies())
        .max(Comparator.comparingLong(Promise::value))
        .map(it -> advice.formatted(String.join(", ", it.nodes()), it.value(), own.copies()))
        .orElse("");
  }

  /** Whether the workers can hold copies that lie far enough apart. */
  public boolean isSpanned(StoreView view) {
    List<Member> workers = peers.workers();
    Span known = span;
    if (known.workers() != workers || !known.layout().equals(view.layout())) {
      span = known = new Span(view.layout(), workers, view.layout().isSpannedBy(workers));
    }
    return known.holds() || majority() == 1;
  }

  /** Fails, and names the nodes that are missed, unless they can. */
  public void requireSpan(StoreView view) throws IOException {
    // The others may just have been drained.
    if (!isSpanned(view) && !isSpanned(views.current(null))) {
      throw new Unavailable(catalog.readRecent(new Layout.Shortfall()));
    }
  }

  public PeerEndpoint endpoint() {
    return PeerEndpoint.get(PATH, _ -> own);
  }

  /** Checks that this node is in the right cluster and, unless that is blank, records its flags. */
  public void bind() throws IOException {
    views.requireLocation();
    StoreView view = views.current(null);
    if (catalog.position() > 0) {
      record(view.terms());
    }
  }

  /** A recent view, by which this node's flags are on record. The name may be null. */
  public StoreView forWriter(String file) throws IOException {
    StoreView view = views.recent(file);
    if (view.terms().storeId().equals(promisedTo)) {
      return view;
    }
    record(view.terms());
    return views.recent(file);
  }

  /** Keeps the terms and the drain list current from now on. */
  public void start() {
    peers.onChange(_ -> changes.release(), _ -> changes.release());
    catalog.watch(Terms.key(), changes::release);
    catalog.watch(DrainList.key(), changes::release);
    tasks.repeat("the cluster's terms", Duration.ofMillis(100), this::keepCurrent);
  }

  private void keepCurrent() throws IOException, InterruptedException {
    changes.drainPermits();
    boolean founded = catalog.position() > 0;
    if (founded) {
      record(views.recent(null).terms());
      report();
    } else {

      askAsNeeded(draft);
      draft = withMembers(draft);
    }

    tasks.clock().<Boolean>await(founded ? LOOK_AGAIN : LOOK_AGAIN_SOON, changes::tryAcquire);
    peers.stagger();
  }

  private void record(Terms known) throws IOException {
    Terms recorded = known;
    if (!known.storeId().isEmpty() && !known.storeId().equals(declaredTo)) {
      var promises =
          new NodePromises(own.copies(), own.retentionMillis(), own.passedRetentionMillis());
      catalog.execute(new NodePromises.Declare(peers.self().id(), promises));
      declaredTo = known.storeId();
    }
    askAsNeeded(recorded);
    for (int attempt = 0; attempt < ATTEMPTS; attempt++) {
      Terms revised = revised(recorded);
      if (revised.equals(recorded)) {
        promisedTo = recorded.storeId();
        return;
      }
      catalog.execute(new ReviseTerms(revised));
      recorded = views.recent(null).terms();
    }
    throw new Unavailable("other nodes keep changing the cluster's copies and retention");
  }

  private Terms revised(Terms recorded) {
    if (!recorded.storeId().isEmpty()) {
      return withFlags(recorded, peers.self().id(), own);
    }
    String id = "%016x".formatted(tasks.random().nextLong());
    return withMembers(recorded.version() == 0 ? draft : recorded).withStore(id, views.location());
  }

  private Terms withMembers(Terms known) {
    Terms terms = withFlags(known, peers.self().id(), own);
    for (Member node : peers.all()) {
      terms = answers.get(node) instanceof Flags its ? withFlags(terms, node.id(), its) : terms;
    }
    return terms;
  }

  private Terms withFlags(Terms terms, String node, Flags flags) {
    return terms.withPromises(
        PromisedSetting.revised(
            terms.copies(), node, flags.copies(), peers, _ -> 0, backing(Flag.COPIES)),
        PromisedSetting.revised(
            terms.retentionMillis(),
            node,
            flags.retentionMillis(),
            peers,
            this::absentWithin,
            backing(Flag.RETENTION)),
        PromisedSetting.revised(
            terms.passedRetentionMillis(),
            node,
            flags.passedRetentionMillis(),
            peers,
            this::absentWithin,
            backing(Flag.PASSED_RETENTION)));
  }

  private LongFunction<NodePromises.Backing> backing(Flag flag) {
    return value -> {
      try {
        return catalog.read(new NodePromises.ReadBacking(flag, value));
      } catch (Unavailable _) {
        return new NodePromises.Backing(null, true);
      }
    };
  }

  /** What a node acknowledged before that has had its time. If nobody can tell, they are many. */
  private long absentWithin(long retentionMillis) {
    try {
      return catalog.readRecent(new CountAbsent(retentionMillis));
    } catch (Unavailable _) {
      return Long.MAX_VALUE;
    }
  }

  private void askAsNeeded(Terms recorded) throws Unavailable {
    answers.keySet().removeIf(node -> peers.find(node.id()).filter(node::equals).isEmpty());
    Stream<Member> asked =
        recorded.storeId().isEmpty() ? peers.all().stream().limit(MOST_ASKED) : Stream.empty();
    ParallelCalls.forEach(
        tasks,
        MOST_ASKED,
        asked.filter(node -> !peers.isSelf(node.id()) && !answers.containsKey(node)).toList(),
        this::ask);
  }

  private void ask(Member node) {
    try {
      answers.put(node, peers.get(node, PATH, Flags.class, Peers.POLL_TIMEOUT));
    } catch (IOException e) {
      LOG.debug("{} will record its terms itself", node.id(), e);
    }
  }

  private void report() {
    Terms now = views.terms();
    List<Promise> copies = now.copies().stream().filter(p -> p.value() > own.copies()).toList();
    List<Promise> times =
        now.retentionMillis().stream().filter(p -> p.value() > own.retentionMillis()).toList();
    boolean dropsPassed = own.passedRetentionMillis() < own.retentionMillis();
    List<Promise> passed =
        now.passedRetentionMillis().stream()
            .filter(p -> dropsPassed && p.value() > own.passedRetentionMillis())
            .toList();
    List<Promise> higher = Stream.of(copies, times, passed).flatMap(List::stream).toList();
    if (!higher.equals(reported)) {
      reported = higher;
      String advice =
          "{} have promised {}, which overrules this node's flag until they are started with less";
      copies.forEach(p -> LOG.warn(advice, p.nodes(), "--copies " + p.value()));
      times.forEach(p -> LOG.warn(advice, p.nodes(), "--retention " + p.value() / 1000 + "s"));
      passed.forEach(
          p -> LOG.warn(advice, p.nodes(), "--retention-passed " + p.value() / 1000 + "s"));
    }
  }
}
