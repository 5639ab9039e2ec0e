package io.cutcheck.cluster.local;

import io.cutcheck.cluster.zookeeper.ServerAddress;
import java.nio.file.Path;
import java.util.List;
import java.util.OptionalInt;

/**
 * The cluster that is asked for.
 *
 * @param port node i serves HTTP on this plus i
 * @param keeperPort the first of the ZooKeeper servers' ports; empty for free ones, or as before
 * @param secure whether every port asks for the credentials in the folder's "credentials"
 * @param mainClass the program that has the {@code node} command, on this JVM's class path
 * @param nodeArguments further flags for every node
 */
public record ClusterSpec(
    Path folder,
    int nodes,
    int workers,
    int port,
    OptionalInt keeperPort,
    boolean secure,
    String mainClass,
    List<String> nodeArguments) {
  private static final int MAX_NODES = 1000;

  public ClusterSpec {
    if (nodes < 1 || nodes > MAX_NODES) {
      throw new IllegalArgumentException("--nodes must be from 1 to " + MAX_NODES);
    }
    if (workers < 0 || workers > MAX_NODES) {
      throw new IllegalArgumentException("--workers must be from 0 to " + MAX_NODES);
    }
    if (port < 1 || port + nodes > 65536) {
      throw new IllegalArgumentException("--port leaves no room for " + nodes + " nodes");
    }
    folder = folder.toAbsolutePath().normalize();
    nodeArguments = List.copyOf(nodeArguments);
  }

  /** How many ports in a row a new cluster's ZooKeeper servers take. */
  int keeperPorts() {
    return zooKeeperServers() * ServerAddress.PORTS;
  }

  /**
   * Five ZooKeeper servers bear two failures, but every write costs more, so small clusters have
   * three.
   */
  int zooKeeperServers() {
    return nodes < 3 ? 1 : nodes < 9 ? 3 : 5;
  }
}
