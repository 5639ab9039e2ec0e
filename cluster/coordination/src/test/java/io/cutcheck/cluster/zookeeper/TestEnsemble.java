package io.cutcheck.cluster.zookeeper;

import static org.assertj.core.api.Assertions.assertThat;

import io.cutcheck.cluster.common.FreePorts;
import io.cutcheck.cluster.zookeeper.ServerStatus.Phase;
import io.cutcheck.testkit.Eventually;
import io.cutcheck.testkit.Machine;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.ConcurrentSkipListSet;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.apache.zookeeper.CreateMode;
import org.apache.zookeeper.ZooDefs;
import org.apache.zookeeper.ZooKeeper;
import org.apache.zookeeper.data.Stat;
import org.apache.zookeeper.server.quorum.QuorumPeerMain;

/** Servers as real processes, and a record of every write that they have acknowledged. */
final class TestEnsemble implements AutoCloseable {
  private static final int SPARES = 2;
  private static final Duration CONNECT_WAIT = Duration.ofSeconds(3);

  private final Path folder;
  private final int founders;
  private final int firstPort;
  private final List<Machine> machines = new ArrayList<>();
  private final Set<String> acknowledged = new ConcurrentSkipListSet<>();
  private final AtomicInteger writes = new AtomicInteger();

  private TestEnsemble(Path folder, int founders) throws IOException {
    this.folder = folder;
    this.founders = founders;
    firstPort = FreePorts.freeBlock((founders + SPARES) * ServerAddress.PORTS);
  }

  /** Not started yet. */
  static TestEnsemble of(Path folder, int count, String... flags) throws IOException {
    TestEnsemble servers = new TestEnsemble(folder, count);
    for (int index = 0; index < count; index++) {
      servers.add(flags);
    }
    return servers;
  }

  /** ZooKeeper as it comes, to show what happens without the protocol. */
  static TestEnsemble stock(Path folder, int count) throws IOException {
    TestEnsemble servers = new TestEnsemble(folder, count);
    for (int index = 0; index < count; index++) {
      Path data = Files.createDirectories(folder.resolve("keeper-" + index));
      Files.writeString(data.resolve("myid"), "" + (index + 1));
      List<String> lines = new ArrayList<>();
      lines.addAll(List.of("dataDir=" + data, "tickTime=500", "initLimit=20", "syncLimit=8"));
      lines.addAll(List.of("admin.enableServer=false", "preAllocSize=1024"));
      IntStream.range(0, count).forEach(k -> lines.add(Ensemble.line(k + 1, servers.address(k))));
      Path config = Files.write(folder.resolve(index + ".cfg"), lines);
      servers.addJava(data, List.of(QuorumPeerMain.class.getName(), config.toString()));
    }
    return servers;
  }

  /** One more node, not started yet. Returns its index. */
  int add(String... flags) {
    int index = machines.size();
    Path data = folder.resolve("keeper-" + index);
    List<String> arguments = new ArrayList<>(List.of(BareNode.class.getName(), data.toString()));
    arguments.addAll(List.of("--id", "k" + index, "--keeper-port", "" + address(index).port()));
    arguments.addAll(List.of("--keepers", connectString(IntStream.range(0, founders).toArray())));
    arguments.addAll(List.of(flags));
    addJava(data, arguments);
    return index;
  }

  /** The same machine, not started yet, with no --keepers on its command line. */
  Machine alone(int index) {
    Path data = get(index).data();
    String port = "" + address(index).port();
    return java(data, List.of(BareNode.class.getName(), data.toString(), "--keeper-port", port));
  }

  private void addJava(Path data, List<String> arguments) {
    machines.add(java(data, arguments));
  }

  private static Machine java(Path data, List<String> arguments) {
    List<String> command = new ArrayList<>();
    command.add(Path.of(System.getProperty("java.home"), "bin", "java").toString());
    command.addAll(List.of("-Xmx128m", "-XX:TieredStopAtLevel=1", "-XX:ActiveProcessorCount=1"));
    command.add("-Dzookeeper.snapCount=100"); // So that a few writes make several files.
    command.addAll(List.of("-cp", System.getProperty("java.class.path")));
    command.addAll(arguments);
    return new Machine(command, data, Path.of(data + ".log"));
  }

  Machine get(int index) {
    return machines.get(index);
  }

  ServerAddress address(int index) {
    return new ServerAddress("127.0.0.1", firstPort + index * ServerAddress.PORTS);
  }

  String connectString(int... indexes) {
    return IntStream.of(indexes).mapToObj(k -> "" + address(k)).collect(Collectors.joining(","));
  }

  void start(int... indexes) throws IOException {
    for (int index : indexes) {
      get(index).start();
    }
  }

  /** The machines die, and with them what their memory knew of their disks. */
  void kill(int... indexes) throws IOException {
    killProcesses(indexes);
    for (int index : indexes) {
      Files.deleteIfExists(RestartMarker.fileOf(address(index)));
    }
  }

  void killProcesses(int... indexes) {
    IntStream.of(indexes).forEach(index -> get(index).kill());
  }

  Optional<ServerStatus> status(int index) {
    return new StatusProtocol(Optional.empty()).ask(address(index));
  }

  void awaitPhase(int index, Phase phase) {
    Eventually.holds(index + " to be " + phase, () -> status(index).orElseThrow().phase() == phase);
  }

  int leader() {
    return leader(new StatusProtocol(Optional.empty()));
  }

  int leader(StatusProtocol statuses) {
    AtomicInteger next = new AtomicInteger();
    Eventually.holds(
        "a leader",
        () ->
            statuses
                    .ask(address(next.updateAndGet(k -> (k + 1) % machines.size())))
                    .orElseThrow()
                    .phase()
                == Phase.LEADING);
    return next.get();
  }

  /** Makes so many writes through these servers, waiting as long as that takes. */
  void write(int count, int... through) {
    int goal = acknowledged.size() + count;
    Eventually.holds(count + " writes", () -> tryToWrite(goal - acknowledged.size(), through));
  }

  boolean tryToWrite(int count, int... through) throws Exception {
    return inSession(
            through,
            session -> {
              for (int i = 0; i < count; i++) {
                String name = "w" + writes.incrementAndGet();
                session.create(
                    "/" + name, new byte[64], ZooDefs.Ids.OPEN_ACL_UNSAFE, CreateMode.PERSISTENT);
                acknowledged.add(name);
              }
              return true;
            })
        .isPresent();
  }

  /**
   * The first of a leader's two writes to the {@link ServerHistory}, once the present one's are
   * made.
   */
  void leaveUnconfirmedMark(int... through) {
    Work<Stat> mark =
        session -> {
          Stat read = new Stat();
          var marks =
              new ArrayList<>(
                  ServerHistory.decode(session.getData(ServerHistory.PATH, false, read)));
          if (marks.getLast().id() == 1) {
            return read;
          }
          if (marks.getLast().zxid() == 0) {
            throw new IOException("the leader is still marking");
          }
          marks.add(new ServerHistory.Mark(1, 0, 0));
          return session.setData(
              ServerHistory.PATH, ServerHistory.encode(marks), read.getVersion());
        };
    Eventually.holds("a mark", () -> inSession(through, mark).isPresent());
  }

  /** The operator gives up the writes so far. Returns them. */
  Set<String> forgetWrites() {
    Set<String> forgotten = Set.copyOf(acknowledged);
    acknowledged.clear();
    return forgotten;
  }

  /** Counts the other's writes as this one's, which has been given its disks. */
  void inherit(TestEnsemble other) {
    acknowledged.addAll(other.acknowledged);
    writes.set(other.writes.get());
  }

  /** All that the server has at the root, once it serves. */
  Set<String> namesAt(int index) {
    Set<String> names = new TreeSet<>();
    Eventually.holds(
        index + " to serve",
        () ->
            inSession(new int[] {index}, session -> names.addAll(session.getChildren("/", false)))
                .isPresent());
    return names;
  }

  /** Whether the server has that znode, once it has caught up. */
  boolean hasAt(int index, String path) {
    var found = new AtomicBoolean();
    Work<Boolean> look =
        session -> {
          session.sync("/");
          found.set(session.exists(path, false) != null);
          return true;
        };
    Eventually.holds(index + " to serve", () -> inSession(new int[] {index}, look).isPresent());
    return found.get();
  }

  void awaitInLog(int index, String regex) {
    Pattern words = Pattern.compile(regex);
    Eventually.holds(index + " to say " + regex, () -> words.matcher(get(index).log()).find());
  }

  /** The acknowledged writes that the server lacks, or empty if it doesn't serve. */
  Optional<Set<String>> missingAt(int index) throws Exception {
    Set<String> missing = new TreeSet<>(acknowledged);
    return inSession(
        new int[] {index},
        session -> {
          session.sync("/");
          session.getChildren("/", false).forEach(missing::remove);
          return missing;
        });
  }

  Set<String> awaitMissingAt(int index) {
    Set<String> missing = new TreeSet<>();
    Eventually.holds(index + " to serve", () -> missingAt(index).map(missing::addAll).isPresent());
    return missing;
  }

  void assertNothingLost(int... indexes) {
    for (int index : indexes) {
      assertThat(awaitMissingAt(index)).as("writes that ZooKeeper server %d lost", index).isEmpty();
    }
  }

  private <T> Optional<T> inSession(int[] through, Work<T> work) throws Exception {
    CountDownLatch connected = new CountDownLatch(1);
    ZooKeeper session = new ZooKeeper(connectString(through), 6000, _ -> connected.countDown());
    try {
      return connected.await(CONNECT_WAIT.toMillis(), TimeUnit.MILLISECONDS)
          ? Optional.of(work.doIn(session))
          : Optional.empty();
    } finally {
      session.close();
    }
  }

  private interface Work<T> {
    T doIn(ZooKeeper session) throws Exception;
  }

  @Override
  public void close() throws IOException {
    kill(IntStream.range(0, machines.size()).toArray());
  }
}
