package io.cutcheck.cluster.keeper;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.cutcheck.cluster.common.Clock;
import io.cutcheck.cluster.common.FreePorts;
import io.cutcheck.cluster.common.Unavailable;
import io.cutcheck.cluster.peer.HttpJson;
import java.io.IOException;
import java.io.InputStream;
import java.net.HttpURLConnection;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.Callable;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/** {@link LogNode}s as processes on this machine. The first three run ZooKeeper. */
final class LogProcesses implements AutoCloseable {
  static final int KEEPERS = 3;

  private static final int PORTS_A_NODE = 5;
  private static final Duration PATIENCE = Duration.ofSeconds(90);

  private final Path folder;
  private final int firstPort;
  private final Process[] processes;
  private final Optional<String> zooKeeper;

  /** With a connect string, none runs ZooKeeper. */
  LogProcesses(Path folder, int nodes, Optional<String> zooKeeper) throws IOException {
    this.folder = folder;
    this.zooKeeper = zooKeeper;
    firstPort = FreePorts.freeBlock(nodes * PORTS_A_NODE);
    processes = new Process[nodes];
    for (int node = 0; node < nodes; node++) {
      start(node);
    }
  }

  int size() {
    return processes.length;
  }

  Path data(int node) {
    return folder.resolve("n" + node);
  }

  private int port(int node) {
    return firstPort + node * PORTS_A_NODE;
  }

  void start(int node) throws IOException {
    var command =
        new ArrayList<>(
            List.of(
                Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                "-Xmx256m",
                "-XX:+UseSerialGC",
                "-XX:TieredStopAtLevel=1",
                "--enable-native-access=ALL-UNNAMED",
                // RocksDB must load without a temporary folder. A real node sees to zstd.
                "-Djava.io.tmpdir=" + folder.resolve("missing"),
                "-DZstdTempFolder=" + folder,
                "-Dorg.slf4j.simpleLogger.showDateTime=true",
                "-Dorg.slf4j.simpleLogger.dateTimeFormat=HH:mm:ss.SSS",
                "-Dorg.slf4j.simpleLogger.defaultLogLevel=error",
                "-Dorg.slf4j.simpleLogger.log.io.cutcheck=info",
                "--class-path=" + System.getProperty("java.class.path"),
                LogNode.class.getName(),
                data(node).toString(),
                Integer.toString(port(node)),
                "--id=n" + node,
                "--host=127.0.0.1",
                "--keeper-port=" + (port(node) + 1)));
    command.add(
        zooKeeper
            .map(connect -> "--zookeeper=" + connect)
            .orElseGet(
                () ->
                    IntStream.range(0, KEEPERS)
                        .mapToObj(keeper -> "127.0.0.1:" + (port(keeper) + 1))
                        .collect(Collectors.joining(",", "--keepers=", ""))));
    processes[node] =
        new ProcessBuilder(command)
            .redirectErrorStream(true)
            .redirectOutput(
                ProcessBuilder.Redirect.appendTo(folder.resolve("n" + node + ".log").toFile()))
            .start();
  }

  void kill(int node) {
    processes[node].destroyForcibly().onExit().join();
  }

  void signal(int node, String name) throws IOException, InterruptedException {
    String command = "kill -" + name + " " + processes[node].pid();
    assertThat(new ProcessBuilder("bash", "-c", command).start().waitFor()).isZero();
  }

  <T> T get(int node, String path, Class<T> type) throws IOException {
    URI url = URI.create("http://127.0.0.1:" + port(node) + "/test/" + path);
    var connection = (HttpURLConnection) url.toURL().openConnection();
    connection.setReadTimeout(40_000);
    if (connection.getResponseCode() != 200) {
      try (InputStream in = connection.getErrorStream()) {
        throw new Unavailable(new String(in.readAllBytes(), UTF_8));
      }
    }
    try (InputStream in = connection.getInputStream()) {
      return HttpJson.MAPPER.readValue(in, type);
    }
  }

  /** Repeats the call until it gives an answer that will do. */
  <T> T await(Callable<T> call, Predicate<T> willDo) throws Exception {
    for (long start = System.nanoTime(); ; Thread.sleep(100)) {
      Object last;
      try {
        T answer = call.call();
        if (willDo.test(answer)) {
          return answer;
        }
        last = answer;
      } catch (IOException e) {
        last = e;
      }
      if (Clock.SYSTEM.hasElapsed(PATIENCE, start)) {
        throw new AssertionError("the last answer was " + last + "\n" + logs());
      }
    }
  }

  /** Until all are ready, and the archive has all its copies. */
  LogStatus awaitWhole() throws Exception {
    LogStatus status = null;
    for (int node = 0; node < size(); node++) {
      int asked = node;
      status = await(() -> get(asked, "status", LogStatus.class), log -> !log.underReplicated());
    }
    return status;
  }

  String logs() throws IOException {
    var all = new StringBuilder();
    for (int node = 0; node < size(); node++) {
      List<String> lines = Files.readAllLines(folder.resolve("n" + node + ".log"));
      all.append("--- n").append(node).append('\n');
      lines.stream()
          .skip(Math.max(0, lines.size() - 40))
          .forEach(line -> all.append(line).append('\n'));
    }
    return all.toString();
  }

  @Override
  public void close() {
    IntStream.range(0, size()).forEach(this::kill);
  }
}
