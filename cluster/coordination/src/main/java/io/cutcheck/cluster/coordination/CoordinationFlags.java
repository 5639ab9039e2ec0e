package io.cutcheck.cluster.coordination;

import io.cutcheck.cluster.common.Placed;
import io.cutcheck.cluster.security.Credentials;
import io.cutcheck.cluster.zookeeper.EmbeddedServerOptions;
import io.cutcheck.cluster.zookeeper.Reconfiguration;
import io.cutcheck.cluster.zookeeper.ServerAddress;
import java.io.IOException;
import java.net.InetAddress;
import java.net.URI;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.stream.Collectors;
import picocli.CommandLine;
import picocli.CommandLine.Option;

/** The flags that place a node in a cluster. One command line can serve every machine. */
public final class CoordinationFlags {
  private static final Path PROC = Path.of("/proc");

  @Option(
      names = "--listen",
      paramLabel = "ADDRESS",
      description =
          "The interface to listen on, such as 0.0.0.0 (default: --host, or loopback). Beyond"
              + " loopback it needs --credentials or --insecure.")
  private String listen;

  @Option(
      names = "--host",
      paramLabel = "NAME",
      description = "The name by which others reach this node (default: the machine's own).")
  private String host;

  @Option(
      names = "--id",
      paramLabel = "NAME",
      description = "The node's lasting name (default: HOST:PORT).")
  private String id;

  // Gains runs that outlast a whole rack or zone (not measured). Off because a node can't find out
  // its zone. Give it when machines fail together. See journal/bugs/copies-share-one-machine.md.
  @Option(
      names = "--zone",
      paramLabel = "NAME",
      description = "Its rack or zone; copies go to different zones.")
  private String zone = "";

  // Keeps copies off one host where its nodes can't see that they share it (not measured). Off
  // because the kernel tells that, outside virtual machines and system containers. Give it in
  // those. See journal/declared-layout.md.
  @Option(
      names = "--machine",
      paramLabel = "NAME",
      description =
          "The physical machine, the same for all nodes on it; copies go to different machines."
              + " Needed in LXC, systemd-nspawn and virtual machines (default: the kernel tells).")
  private String machine = "";

  @Option(
      names = "--keepers",
      split = ",",
      paramLabel = "HOST[:PORT]",
      description =
          "The 3 or 5 nodes that run ZooKeeper, the same list on every node. A node that finds"
              + " itself here is one of them (default: this node alone).")
  private List<String> servers = List.of();

  @Option(
      names = "--keeper-port",
      paramLabel = "PORT",
      description = "The first of a ZooKeeper server's four ports (default: ${DEFAULT-VALUE}).")
  private int serverPort = ServerAddress.DEFAULT_PORT;

  @Option(
      names = "--replace-keeper",
      paramLabel = "HOST[:PORT]",
      description = "Become a ZooKeeper server of the running cluster, in place of this one.")
  private String replacedServer;

  // Gains an ensemble that outlasts more losses (not measured). Off because every server adds to
  // each write. Turn it on for the two nodes that take a cluster from three servers to five. See
  // journal/zookeeper.md.
  @Option(
      names = "--add-keeper",
      description = "Become one more ZooKeeper server of the running cluster.")
  private boolean addServer;

  // Lets several nodes share a ZooKeeper server's machine (not measured). Off because a node that
  // finds its machine in --keepers is normally that server. Turn it on for the machine's other
  // nodes. No journal entry covers it.
  @Option(
      names = "--no-keeper",
      description = "Not a ZooKeeper server, though one is on this machine.")
  private boolean noServer;

  // Gains that the only keeper, if it loses its disk, serves no empty catalog (not measured). Off
  // because a node by itself is to work with one command. Give it if other nodes join that keeper.
  // See journal/founding.md.
  @Option(
      names = "--await-init",
      description =
          "Though it is the only keeper, found no cluster before `cutcheck cluster init`.")
  private boolean awaitInit;

  // Saves the embedded servers (not measured). Off because no node can guard that ensemble's disks
  // or heap. Give it if you already run and watch one. See journal/zookeeper.md and
  // journal/bugs/unseen-heap-is-not-guarded.md.
  @Option(
      names = "--zookeeper",
      paramLabel = "CONNECT",
      description = "Use this existing ensemble, and embed no server.")
  private String zookeeper;

  // Gains TLS to an external ensemble (not measured). Off because that ensemble must first trust
  // the cluster's authority. Turn it on once it does. No journal entry covers it.
  @Option(names = "--zookeeper-tls", description = "Show that ensemble the cluster's certificate.")
  private boolean zookeeperTls;

  @Option(
      names = "--session-timeout",
      paramLabel = "SECONDS",
      description = "How long a silent node counts as alive (default: ${DEFAULT-VALUE}).")
  private double sessionSeconds = 6;

  // Gains TLS and tokens (not measured). Off because somebody must make the folder first; until
  // then a node stays on loopback. Give it to every node that others can reach. journal/one-core.md
  // has what the ciphers cost.
  @Option(
      names = "--credentials",
      paramLabel = "DIR",
      description = "The folder from `cutcheck cluster credentials`: TLS and tokens on every port.")
  private Path credentials;

  // Saves making credentials, and the ciphers' work: 0.9 of the nodes' CPU seconds for 18 runs
  // (journal/one-core.md). Off because anybody who reaches the node can read and delete all. Turn
  // it on only in a closed test network.
  @Option(names = "--insecure", description = "Listen beyond loopback, open to anybody.")
  private boolean insecure;

  public static CoordinationFlags parse(String... arguments) {
    return CommandLine.populateCommand(new CoordinationFlags(), arguments);
  }

  /**
   * The options of the node that has this data folder and HTTP port.
   *
   * @throws IllegalArgumentException if the flags contradict each other or are unsafe
   */
  public CoordinationOptions resolve(Path data, int httpPort) throws IOException {
    InetAddress address = InetAddress.getByName(listen != null ? listen : host);
    require(
        address.isLoopbackAddress() || credentials != null || insecure,
        "anybody could reach "
            + address.getHostAddress()
            + ": give --credentials (see `cutcheck cluster credentials`), or --insecure");
    require(credentials == null || !insecure, "give --credentials or --insecure, not both");
    require(zookeeper == null || servers.isEmpty(), "give --keepers or --zookeeper, not both");
    require(!zookeeperTls || credentials != null, "--zookeeper-tls needs --credentials");
    require(sessionSeconds >= 1 && sessionSeconds <= 120, "--session-timeout is from 1 to 120");
    Optional<Credentials> secrets =
        credentials == null
            ? Optional.empty()
            : Optional.of(Credentials.read(credentials).requireAcceptable());
    String name = advertisedHost(address);
    List<ServerAddress> founders = founders(name);
    Optional<Reconfiguration> reconfiguration = reconfiguration(name);
    Optional<EmbeddedServerOptions> server =
        reconfiguration
            .map(Reconfiguration::newcomer)
            .or(() -> ownAddress(founders, name, address))
            .map(
                self ->
                    new EmbeddedServerOptions(
                        data.resolve("keeper"), self, address, founders, reconfiguration, secrets));
    require(
        server.isEmpty() || address.isAnyLocalAddress() || server.get().self().reaches(address),
        "a ZooKeeper server's --host must be a name for its --listen address");
    return new CoordinationOptions(
        id != null ? id : name + ":" + httpPort,
        URI.create((secrets.isPresent() ? "https://" : "http://") + name + ":" + httpPort),
        address,
        zone,
        machine.isBlank() ? OwnMachine.bootId(PROC) : Placed.STATED + machine.strip(),
        zookeeper != null
            ? zookeeper
            : founders.stream().map(ServerAddress::toString).collect(Collectors.joining(",")),
        zookeeper != null,
        zookeeper != null ? zookeeperTls : secrets.isPresent(),
        server,
        !awaitInit && server.filter(own -> founders.equals(List.of(own.self()))).isPresent(),
        secrets,
        Duration.ofMillis((long) (sessionSeconds * 1000)));
  }

  /**
   * For a node whose disk counts as one of several copies.
   *
   * @throws IllegalArgumentException if nothing can tell which other nodes share its machine
   */
  public static void requireKnownMachine(CoordinationOptions place) {
    requireKnownMachine(place, PROC);
  }

  static void requireKnownMachine(CoordinationOptions place, Path proc) {
    require(
        place.listen().isLoopbackAddress()
            || place.machine().startsWith(Placed.STATED)
            || !OwnMachine.hidesBootId(proc),
        "this container has a boot id of its own, as in LXC or systemd-nspawn, so all copies of a"
            + " run could land on its host: give --machine NAME, the same for every node on that"
            + " host");
  }

  private String advertisedHost(InetAddress address) throws IOException {
    String name = host != null ? host : listen != null ? listen : address.getHostAddress();
    if (host == null && address.isAnyLocalAddress()) {
      name = InetAddress.getLocalHost().getHostName();
    }
    return name.contains(":") && !name.startsWith("[") ? "[" + name + "]" : name;
  }

  private List<ServerAddress> founders(String name) {
    if (servers.isEmpty()) {
      return zookeeper != null ? List.of() : List.of(new ServerAddress(name, serverPort));
    }
    List<ServerAddress> founders =
        servers.stream().map(server -> ServerAddress.parse(server, serverPort)).toList();
    require(founders.stream().distinct().count() == founders.size(), "--keepers names one twice");
    return founders;
  }

  private Optional<Reconfiguration> reconfiguration(String name) {
    if (!addServer && replacedServer == null) {
      return Optional.empty();
    }
    require(!servers.isEmpty(), "a new ZooKeeper server needs --keepers, to find the present ones");
    return Optional.of(
        new Reconfiguration(
            new ServerAddress(name, serverPort),
            Optional.ofNullable(replacedServer).map(old -> ServerAddress.parse(old, serverPort))));
  }

  private Optional<ServerAddress> ownAddress(
      List<ServerAddress> founders, String name, InetAddress address) {
    return possiblySelf(founders).stream()
        .filter(server -> server.host().equals(name) || server.reaches(address))
        .findFirst();
  }

  private List<ServerAddress> possiblySelf(List<ServerAddress> founders) {
    return founders.stream().filter(server -> !noServer && server.port() == serverPort).toList();
  }

  /** The keepers that a node which has started with these options may yet turn out to be. */
  public UnresolvedKeepers unresolvedKeepers(CoordinationOptions place) {
    List<ServerAddress> founders =
        servers.stream().map(server -> ServerAddress.parse(server, serverPort)).toList();
    return new UnresolvedKeepers(
        place.server().isPresent() ? List.of() : possiblySelf(founders), place.listen());
  }

  private static void require(boolean condition, String otherwise) {
    if (!condition) {
      throw new IllegalArgumentException(otherwise);
    }
  }
}
