package io.cutcheck.cli;

import static org.assertj.core.api.Assertions.assertThat;

import io.cutcheck.cluster.common.FreePorts;
import io.cutcheck.testkit.Eventually;
import io.cutcheck.testkit.Machine;
import java.net.InetAddress;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A keeper starts before its name resolves. The JVM's hosts file stands in for DNS. */
@Tag("long")
class LateNameTest {
  @TempDir private Path folder;

  @Test
  void itExitsOnceTheNameIsItsOwnAndIsAKeeperAfterItsRestart() throws Exception {
    int port = FreePorts.freeBlock(5);
    String known = "127.0.0.1 localhost " + InetAddress.getLocalHost().getHostName() + "\n";
    Path hosts = Files.writeString(folder.resolve("hosts"), known);
    Path data = folder.resolve("data");
    List<String> command =
        List.of(
            ProcessHandle.current().info().command().orElseThrow(),
            "-Xmx400m",
            "-Djdk.net.hosts.file=" + hosts,
            "-cp",
            System.getProperty("java.class.path"),
            Main.class.getName(),
            "node",
            "--data=" + data,
            "--port=" + port,
            "--copies=1",
            "--keeper-port=" + (port + 1),
            "--keepers=keeper.test");
    var api = new Api(URI.create("http://127.0.0.1:" + port));
    try (var node = new Machine(command, data, folder.resolve("log"))) {
      node.start();
      Eventually.holds("an answer", () -> api.get("/readyz").status() == 503);
      assertThat(node.isRunning()).isTrue();

      Files.writeString(hosts, known + "127.0.0.1 keeper.test\n");
      Eventually.holds("its exit", () -> !node.isRunning());
      assertThat(node.log()).contains("the keeper keeper.test:" + (port + 1) + " is this node");

      node.start();
      Eventually.holds("it is ready", () -> api.get("/readyz").status() == 200);
    }
  }
}
