package io.cutcheck.cluster.peer;

import io.cutcheck.cluster.common.BackgroundTasks;
import io.cutcheck.cluster.common.Clock;
import io.cutcheck.cluster.common.Unavailable;
import it.unimi.dsi.fastutil.HashCommon;
import java.io.IOException;
import java.net.ConnectException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Future;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Consumer;
import java.util.stream.Stream;

/**
 * The other nodes, and calls to them. ZooKeeper alone says who is a member. A failed call only
 * makes a node the last choice for a few seconds, so that work avoids it before its session has
 * ended.
 */
public final class Peers {
  public static final Duration POLL_TIMEOUT = Duration.ofSeconds(2);

  static final int COORDINATORS = 2;

  private static final Duration DISTRUST = Duration.ofSeconds(5);
  private static final Duration DOWNLOAD_SILENCE = Duration.ofSeconds(8);
  private static final long KNOCK_EVERY_NANOS = 400_000_000;
  private static final String KNOCK = "/peer/knock";
  private static final Duration BEAT = Duration.ofMillis(250);
  private static final Duration KNOCK_WHILE_WAITING = Duration.ofSeconds(3);
  private static final Duration KNOCK_SILENCE = Duration.ofSeconds(5);

  /**
   * A node answers a knock without its disk, its scheduler or the catalog, so a busy one does too.
   */
  private static final Duration SILENT_AFTER = Duration.ofSeconds(1);

  /** A cold or starved node shows itself by such an answer, and then has twice as long. */
  private static final Duration SLOW_KNOCK = Duration.ofMillis(250);

  private static final Duration SLOW_FOR = Duration.ofMinutes(1);
  private static final Duration IN_TOUCH_FOR = Duration.ofSeconds(25);

  private static final Duration FORMER_MEMBERS_SILENCE = Duration.ofSeconds(1);
  private static final Duration A_ROUTINE_CALL = Duration.ofMillis(20);

  private record Listener(Consumer<String> joined, Consumer<String> left) {}

  private final Membership membership;
  private final Transport transport;
  private final BackgroundTasks tasks;
  private final Clock clock;
  private final long startedAtNanos;
  private final Map<String, Long> failedAtNanos = new ConcurrentHashMap<>();
  private final Map<String, Long> knockedAtNanos = new ConcurrentHashMap<>();
  private final Map<String, Long> slowAtNanos = new ConcurrentHashMap<>();
  private final Map<String, Long> heardAtNanos = new ConcurrentHashMap<>();
  private final Set<String> silent = ConcurrentHashMap.newKeySet();
  private final Map<String, Long> leftAtNanos = new ConcurrentHashMap<>();
  private final Map<String, Member> formerMembers = new ConcurrentHashMap<>();
  private final List<Consumer<String>> silenceListeners = new CopyOnWriteArrayList<>();

  /** Wakes each call that is under way when its peer's session changes. */
  private final Map<Semaphore, String> waiting = Collections.synchronizedMap(new LinkedHashMap<>());

  private final List<Listener> listeners = new CopyOnWriteArrayList<>();
  private volatile MemberIndex announced;
  private volatile MemberIndex index = MemberIndex.of(List.of(), Set.of());
  private volatile Set<String> draining = Set.of();
  private volatile Set<String> passedOver = Set.of();

  public Peers(Membership membership, Transport transport, BackgroundTasks tasks) {
    this.membership = membership;
    this.transport = transport;
    this.tasks = tasks;
    this.clock = tasks.clock();
    this.startedAtNanos = clock.nanoTime();
    announced = MemberIndex.of(membership.list(), Set.of());

    onChange(failedAtNanos::remove, node -> leftAtNanos.put(node, clock.nanoTime()));
    onChange(this::wakeCallsTo, this::wakeCallsTo);
    membership.onChange(this::announceChanges);
  }

  public Member self() {
    return membership.self();
  }

  public boolean leadsEnsemble() {
    return membership.leadsEnsemble();
  }

  public boolean isSelf(String node) {
    return self().id().equals(node);
  }

  public List<Member> all() {
    return index().all();
  }

  /** The members that run 3.0 or 3.1. No other method counts them. */
  public List<Member> older() {
    return index().older();
  }

  /**
   * The nodes that take new runs: none that is draining and, in a large cluster, no ZooKeeper
   * server.
   */
  public List<Member> workers() {
    return index().workers();
  }

  public boolean isLarge() {
    return all().size() >= MemberIndex.LARGE;
  }

  /**
   * The pause between two routine calls of a node to the keepers. It grows in a large cluster, so
   * that all nodes together make about fifty of each kind a second.
   */
  public Duration pace(Duration usual) {
    Duration shared = A_ROUTINE_CALL.multipliedBy(isLarge() ? all().size() : 0);
    return shared.compareTo(usual) > 0 ? shared : usual;
  }

  /** The same for a call that nearly always finds nothing, of which they make a third as many. */
  public Duration slowPace(Duration usual) {
    return Collections.max(List.of(usual, pace(Duration.ZERO).multipliedBy(3)));
  }

  /** Spreads the calls with which all nodes of a large cluster would answer the same news. */
  public void stagger() throws InterruptedException {
    if (isLarge()) {
      clock.sleep(Duration.ofNanos(tasks.random().nextLong(pace(A_ROUTINE_CALL).toNanos())));
    }
  }

  public boolean isWorker() {
    return index().isWorker(self());
  }

  /** These nodes are no workers from now on. */
  public void setDraining(Set<String> nodes) {
    if (!nodes.equals(draining)) {
      draining = Set.copyOf(nodes);
    }
  }

  public Set<String> draining() {
    return draining;
  }

  /**
   * The few nodes that do the rare tasks which concern the whole cluster. Doing them twice is
   * harmless.
   */
  public List<Member> coordinators() {
    Set<String> unable = passedOver;
    return workers().stream()
        .filter(node -> !unable.contains(node.id()))
        .limit(COORDINATORS)
        .toList();
  }

  /** These nodes are no coordinators from now on. */
  void passOver(Set<String> nodes) {
    passedOver = Set.copyOf(nodes);
  }

  public boolean isFirstCoordinator() {
    return coordinators().stream().limit(1).anyMatch(member -> isSelf(member.id()));
  }

  public boolean isCoordinator() {
    return coordinators().stream().anyMatch(member -> isSelf(member.id()));
  }

  public Optional<Member> find(String node) {
    return Optional.ofNullable(index().byId().get(node));
  }

  /** Those of these nodes that are members, the trusted first and otherwise in the order given. */
  public List<Member> live(List<String> nodes) {
    return trustedFirst(nodes.stream().map(index().byId()::get).filter(Objects::nonNull).toList());
  }

  public List<Member> trustedFirst(List<Member> members) {
    var trusted = new ArrayList<Member>();
    var rest = new ArrayList<Member>();
    members.forEach(member -> (trusts(member.id()) ? trusted : rest).add(member));
    trusted.addAll(rest);
    return trusted;
  }

  /** Makes it the last choice for a few seconds. */
  public void distrust(Member peer) {
    failedAtNanos.put(peer.id(), clock.nanoTime());
  }

  /** Whether no call to it has just gone unanswered. */
  public boolean trusts(String node) {
    Long failed = failedAtNanos.get(node);
    return failed == null || clock.nanoTime() - failed > DISTRUST.toNanos();
  }

  /** Whether it is away, and has been for less than this long as far as this node has seen. */
  public boolean leftWithin(String node, Duration time) {
    return find(node).isEmpty() && sinceLeaving(node).compareTo(time) < 0;
  }

  /** Since this node last saw it leave, or else since this node's start. */
  public Duration sinceLeaving(String node) {
    return clock.since(leftAtNanos.getOrDefault(node, startedAtNanos));
  }

  /** The nodes that this one has seen leave, and that have not come back. */
  public List<String> departed() {
    return leftAtNanos.keySet().stream().filter(node -> find(node).isEmpty()).sorted().toList();
  }

  /** How many of the cluster's own ZooKeeper servers are on no member. */
  public int serversDown() {
    return membership.serversDown();
  }

  /** Whether a node with a ZooKeeper server has not joined since this one started. */
  public boolean awaitsAServer() {
    return membership.serversDown() > departed().size();
  }

  /** Rendezvous hashing: each key puts the members in its own order, the same on every node. */
  public static List<Member> rank(String key, List<Member> members) {
    long seed = HashCommon.murmurHash3((long) key.hashCode());
    return members.stream()
        .sorted(Comparator.comparingLong(m -> HashCommon.murmurHash3(seed + m.id().hashCode())))
        .toList();
  }

  /** Hears of every new session, and of every node that is left without one. Must not block. */
  public void onChange(Consumer<String> joined, Consumer<String> left) {
    listeners.add(new Listener(joined, left));
  }

  private void wakeCallsTo(String node) {
    waiting.forEach(
        (call, peer) -> {
          if (peer.equals(node)) {
            call.release();
          }
        });
  }

  private void announceChanges() {
    MemberIndex before = announced;
    MemberIndex now = index();
    announced = now;
    List<String> gone =
        before.byId().keySet().stream().filter(id -> !now.byId().containsKey(id)).toList();
    List<String> fresh =
        now.source().stream()
            .filter(node -> !MemberIndex.isOlder(node) && !before.has(node))
            .map(Member::id)
            .toList();
    gone.forEach(id -> formerMembers.put(id, before.byId().get(id)));
    for (Listener listener : listeners) {
      gone.forEach(listener.left());
      fresh.forEach(listener.joined());
    }
  }

  /**
   * Hears of a node whose port refused a connection, or that has left a knock unanswered. It may be
   * only slow, so this is a reason to do its work elsewhere too, and to take nothing from it.
   */
  public void onSilence(Consumer<String> listener) {
    silenceListeners.add(listener);
  }

  public <T> T get(Member peer, String path, Class<T> type, Duration timeout) throws IOException {
    return call(peer, path, null, timeout, in -> HttpJson.MAPPER.readValue(in, type));
  }

  /** JSON both ways. */
  public <T> T post(Member peer, String path, Object body, Class<T> type, Duration timeout)
      throws IOException {
    byte[] json = HttpJson.MAPPER.writeValueAsBytes(body);
    return call(peer, path, json, timeout, in -> HttpJson.MAPPER.readValue(in, type));
  }

  /** A hint that may be lost. Returns at once. */
  public void tell(Member peer, String path) {
    tasks.once("a hint to a peer", () -> call(peer, path, new byte[0], DISTRUST, _ -> null));
  }

  /** Finds out, at most once a second and without waiting, whether the peer answers at all. */
  public void knock(Member peer) {
    long now = clock.nanoTime();
    long last = knockedAtNanos.merge(peer.id(), now, (a, b) -> b - a > KNOCK_EVERY_NANOS ? b : a);
    if (last == now && !isSelf(peer.id())) {
      tasks.once("a knock", () -> awaitKnock(peer));
    }
  }

  private void awaitKnock(Member peer) throws InterruptedException {
    long start = clock.nanoTime();
    Duration patience = patienceWith(peer.id());
    var answered = new CountDownLatch(1);
    tasks.once(
        "a knock",
        () -> {
          try {
            call(peer, KNOCK, new byte[0], KNOCK_SILENCE, _ -> null);
          } catch (Unavailable e) {
            if (e.getCause() instanceof ConnectException) {
              silent.add(peer.id()); // Its port is closed, so there is nothing to wait for.
            }
            throw e;
          }
          silent.remove(peer.id());
          if (clock.hasElapsed(SLOW_KNOCK, start)) {
            slowAtNanos.put(peer.id(), clock.nanoTime());
          }
          answered.countDown();
        });
    if (!clock.await(patience, answered::await) && find(peer.id()).equals(Optional.of(peer))) {
      silent.add(peer.id());
      failedAtNanos.put(peer.id(), clock.nanoTime());
      silenceListeners.forEach(listener -> listener.accept(peer.id()));
    }
  }

  /** In a large cluster most knocks begin with a handshake, and many with finding the way. */
  private Duration patienceWith(String node) {
    if (isLarge()) {
      return heardAtNanos.get(node) instanceof Long heard && !clock.hasElapsed(IN_TOUCH_FOR, heard)
          ? SILENT_AFTER.multipliedBy(2)
          : KNOCK_SILENCE;
    }
    boolean slow = !clock.hasElapsed(SLOW_FOR, slowAtNanos.getOrDefault(node, startedAtNanos));
    return SILENT_AFTER.multipliedBy(slow ? 2 : 1);
  }

  /** Whether a knock has just gone unanswered, and none has been answered since. */
  public boolean isSilent(String node) {
    return silent.contains(node) && !trusts(node);
  }

  public <T> T download(Member peer, String path, Transport.BodyReader<T> reader)
      throws IOException {
    return call(peer, path, null, DOWNLOAD_SILENCE, reader);
  }

  /** For a caller that has another source. It fails as soon as the peer {@link #isSilent}. */
  public <T> T downloadUnlessSilent(Member peer, String path, Transport.BodyReader<T> reader)
      throws IOException {
    return callUnlessSilent(peer, path, null, DOWNLOAD_SILENCE, reader);
  }

  /**
   * Those of these nodes that have left, and answer a knock all the same, as one does whose disk
   * takes no writes. They count for nothing, but may have the last copy of a file.
   */
  public List<Member> leftButAnswering(List<String> nodes) {
    return nodes.stream()
        .filter(node -> !isSelf(node) && find(node).isEmpty() && trusts(node))
        .flatMap(
            node -> Stream.ofNullable(announced.byId().getOrDefault(node, formerMembers.get(node))))
        .filter(this::answersAKnock)
        .toList();
  }

  private boolean answersAKnock(Member former) {
    try {
      transport.exchange(former, KNOCK, new byte[0], FORMER_MEMBERS_SILENCE, _ -> null);
      return true;
    } catch (IOException e) {
      failedAtNanos.put(former.id(), clock.nanoTime());
      return false;
    }
  }

  /** From one of those. The caller checks what it gets. */
  public <T> T salvage(Member former, String path, Transport.BodyReader<T> reader)
      throws IOException {
    return transport.exchange(former, path, null, DOWNLOAD_SILENCE, reader);
  }

  /**
   * A GET, or with a body a POST. It fails when the peer has been silent for that long, and as soon
   * as the peer's session ends or it stops answering knocks, so nothing waits long for a node that
   * is frozen or cut off.
   */
  public <T> T call(
      Member peer, String path, byte[] body, Duration silence, Transport.BodyReader<T> reader)
      throws IOException {
    return call(peer, () -> transport.exchange(peer, path, body, silence, reader), false);
  }

  /** The same, for a caller that can turn to another node as soon as this one {@link #isSilent}. */
  public <T> T callUnlessSilent(
      Member peer, String path, byte[] body, Duration silence, Transport.BodyReader<T> reader)
      throws IOException {
    return call(peer, () -> transport.exchange(peer, path, body, silence, reader), true);
  }

  private <T> T call(Member peer, Callable<T> exchange, boolean impatient) throws IOException {
    var ended = new AtomicBoolean();
    var answered = new Semaphore(0);
    Future<T> answer =
        tasks.submit(
            () -> {
              try {
                return exchange.call();
              } finally {
                ended.set(true);
                answered.release();
              }
            });
    Optional<Member> called = find(peer.id());
    Future<Void> pulse = new CompletableFuture<>();
    try {
      waiting.put(answered, peer.id());
      long start = clock.nanoTime();
      // A large cluster's long polls take longer, and must not each end in a knock.
      Duration knockAfter = KNOCK_WHILE_WAITING.plus(pace(Duration.ZERO).dividedBy(2));
      boolean knocking = false;
      Duration wait = impatient || called.isEmpty() ? BEAT : knockAfter;
      for (; !ended.get() && !answer.isDone(); wait = BEAT) {
        clock.await(wait, answered::tryAcquire);
        if (ended.get()) {
          break;
        }
        if (called.isEmpty() || !called.equals(find(peer.id()))) {
          throw new Unavailable(peer.id() + " has left");
        }
        if (impatient) {
          knock(peer);
          if (isSilent(peer.id())) {
            throw new Unavailable(peer.id() + " is silent");
          }
        }
        if (!knocking && clock.hasElapsed(knockAfter, start)) {
          knocking = true;
          pulse = tasks.submit(() -> keepKnocking(peer));
        } else if (pulse.isDone()) {
          pulse.get();
        }
      }
      T result = answer.get();
      heardAtNanos.put(peer.id(), clock.nanoTime());
      return result;
    } catch (ExecutionException e) {
      throw failure(peer, e.getCause());
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      throw new Unavailable("the call to " + peer.id() + " was cancelled", e);
    } finally {
      waiting.remove(answered);
      answer.cancel(true);
      pulse.cancel(true);
    }
  }

  /**
   * Fails once the peer is silent. Its session says nothing if only the way from here is cut, or if
   * there is no majority of ZooKeeper servers to end it.
   */
  private Void keepKnocking(Member peer) throws IOException, InterruptedException {
    while (true) {
      transport.exchange(peer, KNOCK, new byte[0], KNOCK_SILENCE, _ -> null);
      clock.sleep(KNOCK_WHILE_WAITING);
    }
  }

  private Unavailable failure(Member peer, Throwable cause) {
    if (cause instanceof Transport.ErrorReply || cause instanceof Unavailable) {
      return new Unavailable(peer.id() + ": " + cause.getMessage(), cause);
    }
    failedAtNanos.put(peer.id(), clock.nanoTime());
    if (cause instanceof ConnectException) {
      silenceListeners.forEach(listener -> listener.accept(peer.id()));
    }
    return new Unavailable(peer.id() + ": " + cause, cause);
  }

  private MemberIndex index() {
    List<Member> members = membership.list();
    MemberIndex known = index;
    Set<String> leaving = draining;
    if (known.source() != members || known.draining() != leaving) {
      index = known = MemberIndex.of(members, leaving);
    }
    return known;
  }
}
