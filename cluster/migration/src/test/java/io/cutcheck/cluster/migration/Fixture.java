package io.cutcheck.cluster.migration;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.cutcheck.cluster.catalog.MemoryRows;
import io.cutcheck.cluster.catalog.Rows;
import io.cutcheck.cluster.catalog.Transaction;
import io.cutcheck.cluster.keeper.InitialRows;
import io.cutcheck.cluster.simulation.MemoryBucket;
import java.io.File;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.apache.zookeeper.CreateMode;
import org.apache.zookeeper.ZKUtil;
import org.apache.zookeeper.ZooDefs;
import org.apache.zookeeper.ZooKeeper;
import org.apache.zookeeper.server.ServerCnxnFactory;
import org.apache.zookeeper.server.ZKDatabase;
import org.apache.zookeeper.server.ZooKeeperServer;
import org.apache.zookeeper.server.persistence.FileTxnSnapLog;

/** What an old version really stored, from {@code upgrade/fixtures}, with a server on its tree. */
final class Fixture implements AutoCloseable {
  static final ObjectMapper JSON = new ObjectMapper();
  private static final Duration RETENTION = Duration.ofDays(14);

  final Path folder;
  final OldCatalog catalog;
  final MemoryBucket bucket = new MemoryBucket(true);
  private final ServerCnxnFactory server;
  private final List<ZooKeeper> sessions = new ArrayList<>();

  static Stream<String> all() {
    return Stream.of(
        "d6bdd11-disks",
        "0a21eca-disks",
        "0a21eca-bucket",
        "54240ace-disks",
        "54240ace-bucket",
        "5939ae0c-disks",
        "5939ae0c-bucket");
  }

  /** Those whose versions wrote manifests. */
  static Stream<String> withManifests() {
    return all().skip(1);
  }

  Fixture(String name, Path folder) throws Exception {
    this(name, folder, "node-%d/keeper");
  }

  /** The pattern names the keepers' folders. The furthest of them would be elected. */
  Fixture(String name, Path folder, String keepers) throws Exception {
    System.setProperty("zookeeper.forceSync", "no");
    System.setProperty("zookeeper.preAllocSize", "4096");
    this.folder = folder;
    String archive = "../../upgrade/fixtures/" + name + ".tar.xz";
    assertThat(
            new ProcessBuilder("tar", "-xJf", archive, "-C", folder.toString())
                .inheritIO()
                .start()
                .waitFor())
        .isZero();
    File furthest = null;
    long position = -1;
    for (int node = 0; node < 3; node++) {
      File keeper = folder.resolve(keepers.formatted(node)).toFile();
      var database = new ZKDatabase(new FileTxnSnapLog(keeper, keeper));
      if (database.loadDataBase() > position) {
        position = database.getDataTreeLastProcessedZxid();
        furthest = keeper;
      }
      database.close();
    }
    server =
        ServerCnxnFactory.createFactory(
            new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
    server.startup(new ZooKeeperServer(furthest, furthest, 3000));
    catalog = new OldCatalog(new OldTree(connect()));
    Path objects = folder.resolve("buckets/store/prod");
    try (Stream<Path> files = Files.exists(objects) ? Files.walk(objects) : Stream.empty()) {
      for (Path file : files.filter(Files::isRegularFile).toList()) {
        bucket.put(objects.relativize(file).toString(), Files.readAllBytes(file));
      }
    }
  }

  ZooKeeper connect() throws Exception {
    var connected = new CountDownLatch(1);
    sessions.add(new ZooKeeper(address(), 60_000, _ -> connected.countDown()));
    assertThat(connected.await(1, TimeUnit.MINUTES)).isTrue();
    return sessions.getLast();
  }

  String id() {
    return new TreeLock(catalog.tree()).catalogId().orElseThrow();
  }

  OldDisk disk(int node) {
    return new OldDisk(folder.resolve("node-" + node + "/store"));
  }

  /** The body with which the old version answered. */
  JsonNode answer(String path) throws IOException {
    return JSON.readTree(folder.resolve("answers.json").toFile()).path(path).path("body");
  }

  /** Holds the disks or the bucket against the tree. */
  void audit() throws IOException {
    var tree = new OldCatalogCheck(catalog, id(), RETENTION);
    for (int node = 0; node < 3; node++) {
      disk(node).requireKnownTo(tree, "node-" + node);
    }
    if (!bucket.objects().isEmpty()) {
      new OldBucket(bucket).requireKnownTo(tree, catalog, id());
    }
  }

  Rows imported() throws Exception {
    var rows = new MemoryRows();
    new TreeImport(catalog, RETENTION, into(rows)).run(id());
    return rows;
  }

  static InitialRows.Target into(MemoryRows rows) {
    return new InitialRows.Target() {
      @Override
      public void write(Consumer<Transaction> work) {
        var tx = new Transaction(rows, 0);
        work.accept(tx);
        rows.apply(tx.changes());
      }
    };
  }

  String address() {
    return "127.0.0.1:" + server.getLocalPort();
  }

  void create(String path, Object value) throws Exception {
    catalog
        .tree()
        .session()
        .create(
            OldTree.ROOT + path,
            JSON.writeValueAsBytes(value),
            ZooDefs.Ids.OPEN_ACL_UNSAFE,
            CreateMode.PERSISTENT);
  }

  void delete(String path) throws Exception {
    ZKUtil.deleteRecursive(catalog.tree().session(), OldTree.ROOT + path);
  }

  void edit(String path, Consumer<ObjectNode> change) throws Exception {
    var record = (ObjectNode) catalog.tree().read(path, JsonNode.class).orElseThrow();
    change.accept(record);
    catalog.tree().session().setData(OldTree.ROOT + path, record.toString().getBytes(UTF_8), -1);
  }

  @Override
  public void close() {
    for (ZooKeeper session : sessions) {
      try {
        session.close();
      } catch (InterruptedException e) {
        Thread.currentThread().interrupt();
      }
    }
    server.shutdown();
  }
}
