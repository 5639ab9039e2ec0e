package io.cutcheck.cluster.zookeeper;

import io.cutcheck.cluster.security.Credentials;
import java.net.InetAddress;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;

/**
 * How to run one keeper.
 *
 * @param self where the others reach it
 * @param listen the interface that it binds
 * @param founders the keepers of a new cluster; later on, only where to ask who the keepers are
 * @param enrolment present if it is to join the keepers of a running cluster
 */
public record EmbeddedServerOptions(
    Path folder,
    ServerAddress self,
    InetAddress listen,
    List<ServerAddress> founders,
    Optional<Reconfiguration> enrolment,
    Optional<Credentials> credentials) {
  public EmbeddedServerOptions {
    founders = List.copyOf(founders);
  }
}
