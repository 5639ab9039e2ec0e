package io.cutcheck.cluster.zookeeper;

import io.cutcheck.cluster.security.Credentials;
import java.net.InetAddress;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;

/**
 * How to run one server.
 *
 * @param self where the others reach it
 * @param listen the interface that it binds
 * @param founders the servers of a new cluster; later on, only where to ask who the servers are
 * @param reconfiguration present if it is to join the servers of a running cluster
 */
public record EmbeddedServerOptions(
    Path folder,
    ServerAddress self,
    InetAddress listen,
    List<ServerAddress> founders,
    Optional<Reconfiguration> reconfiguration,
    Optional<Credentials> credentials) {
  public EmbeddedServerOptions {
    founders = List.copyOf(founders);
  }
}
