package io.cutcheck.cluster.local;

import com.sun.management.OperatingSystemMXBean;
import io.cutcheck.cluster.security.Credentials;
import io.cutcheck.cluster.security.Role;
import io.cutcheck.cluster.zookeeper.ServerAddress;
import java.io.File;
import java.lang.management.ManagementFactory;
import java.net.URI;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** The command line of each node: absolute paths only, and a fair share of the machine. */
record NodeCommandLines(
    ClusterSpec plan, int zooKeeperServers, int keeperPort, FurtherFlags flags) {
  static final String HOST = "127.0.0.1";

  private static final String TUNED =
      "-Xss.*|-XX:.*(Tier4|CompileCommand|Inline|HugePages|PerfData|HeapFreeRatio|G1|GCTime).*";
  private static final List<String> WORKERS_FLAGS =
      List.of(
          "--cores --memory --certify --no-certify --checkpoint-every --unit-traps --store --store-endpoint"
              .split(" "));
  private static final long FIRST_HEAP_MIB = 1024;
  private static final long LEAST_HEAP_MIB = 256;
  private static final long HEAP_MIB_A_CORE = 2800;
  private static final long MOST_HEAP_MIB = 12_000;

  /** The node, not yet started. Only a new cluster of one may found itself. */
  LocalNode node(int index, boolean isNew) {
    Path data = plan.folder().resolve("node-" + index);
    List<String> command = java(data);
    command.addAll(List.of(plan.mainClass(), "node", "--id", "node-" + index));
    command.addAll(List.of("--data", data.toString(), "--host", HOST));
    command.addAll(List.of("--port", "" + (plan.port() + index), "--keepers", serverList()));
    if (zooKeeperServers == 1 && !(isNew && plan.nodes() == 1)) {
      command.add("--await-init");
    }
    command.addAll(
        index < zooKeeperServers
            ? List.of("--keeper-port", "" + keeperPort(index))
            : List.of("--no-keeper"));
    if (plan.nodes() == 1) {
      command.addAll(List.of("--copies", "1"));
    }
    if (plan.secure()) {
      command.addAll(
          List.of("--credentials", LocalCluster.credentialsIn(plan.folder()).toString()));
    }
    command.addAll(flags.words());
    return new LocalNode(
        url(index), 0, data.toString(), data + ".log", index < zooKeeperServers, command);
  }

  /** The worker, not yet started. It checks as the nodes were told to. */
  LocalNode worker(int index) {
    Path data = plan.folder().resolve("worker-" + index);
    List<String> command = java(data);
    String servers =
        IntStream.range(0, plan.nodes())
            .mapToObj(node -> url(node).toString())
            .collect(Collectors.joining(","));
    command.addAll(List.of(plan.mainClass(), "worker", "--name", "worker-" + index));
    command.addAll(List.of("--server", servers, "--scratch", data.toString()));
    if (plan.secure()) {
      Path secrets = LocalCluster.credentialsIn(plan.folder());
      command.addAll(List.of("--cacert", secrets.resolve("ca.pem").toString()));
      command.addAll(
          List.of("--token-file", secrets.resolve(Credentials.tokenName(Role.WORKER)).toString()));
    }
    WORKERS_FLAGS.forEach(name -> command.addAll(flags.byName().getOrDefault(name, List.of())));
    return new LocalNode(null, 0, data.toString(), data + ".log", false, command);
  }

  URI url(int index) {
    return URI.create(
        (plan.secure() ? "https://" : "http://") + HOST + ":" + (plan.port() + index));
  }

  /** Those at the end of the commands that the cluster's nodes were last given. */
  static FurtherFlags flagsIn(LocalCluster cluster) {
    List<String> command = cluster.nodes().getFirst().command();
    int ours = command.indexOf("--keeper-port") + 2;
    ours += (cluster.nodes().size() == 1 ? 2 : 0) + (cluster.credentials() != null ? 2 : 0);
    return FurtherFlags.of(command.stream().skip(ours).toList());
  }

  private String serverList() {
    return IntStream.range(0, zooKeeperServers)
        .mapToObj(index -> HOST + ":" + keeperPort(index))
        .collect(Collectors.joining(","));
  }

  private int keeperPort(int index) {
    return keeperPort + index * ServerAddress.PORTS;
  }

  private List<String> java(Path data) {
    int cores = Math.ceilDiv(Runtime.getRuntime().availableProcessors(), processes());
    List<String> command = new ArrayList<>();
    command.add(Path.of(System.getProperty("java.home"), "bin", "java").toString());
    command.add(LocalNode.marker(data.toString()));
    command.add("-XX:ActiveProcessorCount=" + cores);
    // What the launcher has tuned holds for nodes too, apart from the size of the heap.
    ManagementFactory.getRuntimeMXBean().getInputArguments().stream()
        .filter(option -> option.matches(TUNED))
        .forEach(command::add);
    command.add("--enable-native-access=ALL-UNNAMED");
    command.add("--sun-misc-unsafe-memory-access=allow"); // Netty, under ZooKeeper's TLS.
    String theirs =
        environment("JAVA_TOOL_OPTIONS", "JDK_JAVA_OPTIONS", "JAVA_OPTS", "CUTCHECK_JAVA_OPTS");
    if (!theirs.contains("-Xmx") && !theirs.contains("RAMPercentage")) {
      command.add("-Xmx" + heapMib(cores) + "m");
      command.add("-Xms" + Math.min(heapMib(cores), FIRST_HEAP_MIB) + "m");
    }
    Stream.of(environment("JAVA_OPTS", "CUTCHECK_JAVA_OPTS").split("\\s+"))
        .filter(option -> !option.isEmpty())
        .forEach(command::add);
    command.add("-cp");
    command.add(
        Stream.of(System.getProperty("java.class.path").split(File.pathSeparator))
            .map(entry -> Path.of(entry).toAbsolutePath().toString())
            .collect(Collectors.joining(File.pathSeparator)));
    return command;
  }

  private int processes() {
    return plan.nodes() + plan.workers();
  }

  private long heapMib(int cores) {
    long memoryMib =
        ManagementFactory.getPlatformMXBean(OperatingSystemMXBean.class).getTotalMemorySize() >> 20;
    long share = memoryMib * 6 / 10 / processes();
    return Math.clamp(Math.min(share, cores * HEAP_MIB_A_CORE), LEAST_HEAP_MIB, MOST_HEAP_MIB);
  }

  private static String environment(String... names) {
    return Stream.of(names)
        .map(System::getenv)
        .filter(Objects::nonNull)
        .collect(Collectors.joining(" "));
  }
}
