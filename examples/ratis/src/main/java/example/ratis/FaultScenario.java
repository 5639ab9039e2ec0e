package example.ratis;

import io.cutcheck.log.RunLog;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.Stream;
import org.apache.ratis.protocol.RaftGroup;
import org.apache.ratis.protocol.RaftGroupId;
import org.apache.ratis.protocol.RaftPeer;

/**
 * Runs three Ratis servers and a client through random crashes and partitions, and then through a
 * failover that only one follower's disk makes safe. With {@code --storage-fault} that disk loses
 * writes that it had synced; nothing else differs.
 */
public final class FaultScenario {
  private static final List<String> SERVERS = List.of("s1", "s2", "s3");
  private static final int RANDOM_FAULTS = 6;
  private static final int WRITES = 10;

  private final RunLog run;
  private final Path disks;
  private final Random random;
  private final FaultyNetwork network;
  private final WritingClient client;
  private final RaftGroup group =
      RaftGroup.valueOf(
          RaftGroupId.randomId(),
          SERVERS.stream().map(name -> RaftPeer.newBuilder().setId(name).build()).toList());

  private FaultScenario(RunLog run, Path disks, long seed) {
    this.run = run;
    this.disks = disks;
    random = new Random(seed);
    network = new FaultyNetwork(new Random(random.nextLong()));
    client = new WritingClient(run.process("client"), network, group.getGroupId());
    Map<String, ?> initial = Map.of("term", 0, "leader", false, "commit", -1);
    SERVERS.forEach(name -> run.process(name, initial));
  }

  /** Takes a new folder, and optionally {@code --storage-fault} and {@code --seed N}. */
  public static void main(String[] arguments) {
    // Ratis leaves threads running, so the JVM has to be told to end.
    try (RunLog run = RunLog.create(Path.of(arguments[0], "logs"))) {
      boolean storageFault = false;
      long seed = System.nanoTime() % 1_000_000;
      for (int index = 1; index < arguments.length; index++) {
        switch (arguments[index]) {
          case "--storage-fault" -> storageFault = true;
          case "--seed" -> seed = Long.parseLong(arguments[++index]);
          default -> throw new IllegalArgumentException("unknown option " + arguments[index]);
        }
      }
      System.out.println("seed " + seed);
      new FaultScenario(run, Path.of(arguments[0], "disks"), seed).play(storageFault);
    } catch (IOException | InterruptedException | RuntimeException e) {
      e.printStackTrace();
      System.exit(1);
    }
    System.exit(0);
  }

  private void play(boolean storageFault) throws IOException, InterruptedException {
    for (String name : SERVERS) {
      start(name);
    }
    // Ratis counts no vote of a server whose log is empty, so that one could not replace another.
    do {
      client.write(1, SERVERS);
    } while (!SERVERS.stream().map(network::server).allMatch(ObservedServer::hasApplied));
    for (int fault = 0; fault < RANDOM_FAULTS; fault++) {
      String leader = client.write(WRITES, SERVERS);
      String victim = random.nextBoolean() ? leader : SERVERS.get(random.nextInt(SERVERS.size()));
      if (random.nextBoolean()) {
        crash(victim);
        client.write(WRITES, SERVERS);
        start(victim);
      } else {
        isolate(victim);
        client.write(WRITES, SERVERS);
        network.heal();
      }
    }
    failOver(storageFault);
    for (String name : SERVERS) {
      crash(name);
    }
  }

  /** s1 and s2 commit writes that s3 lacks. Then s2 and s3 must go on without s1. */
  private void failOver(boolean storageFault) throws IOException, InterruptedException {
    Path disk = disks.resolve("s2");
    Path oldCopy = disks.resolve("s2-old");
    crash("s2");
    copy(disk, oldCopy);
    start("s2");
    isolate("s3");
    client.write(WRITES, without("s3"));
    crash("s2");
    if (storageFault) {
      System.out.println("the disk of s2 loses its latest writes");
      Files.move(disk, disks.resolve("s2-lost"));
      Files.move(oldCopy, disk);
    }
    isolate("s1");
    start("s2");
    client.write(2 * WRITES, without("s1"));
  }

  private void start(String name) throws IOException {
    ObservedServer server =
        new ObservedServer(run.process(name), disks.resolve(name), group, network);
    server.start();
    network.attach(server);
  }

  private void crash(String name) throws IOException {
    System.out.println(name + " crashes");
    network.server(name).crash();
  }

  private void isolate(String name) {
    System.out.println(name + " is cut off");
    network.isolate(name);
  }

  private static List<String> without(String name) {
    return SERVERS.stream().filter(other -> !other.equals(name)).toList();
  }

  private static void copy(Path from, Path to) throws IOException {
    try (Stream<Path> files = Files.walk(from)) {
      for (Path file : files.toList()) {
        Files.copy(file, to.resolve(from.relativize(file)));
      }
    }
  }
}
