package io.cutcheck.cluster.keeper;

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
public record KeeperOptions(
    Path folder,
    KeeperAddress self,
    InetAddress listen,
    List<KeeperAddress> founders,
    Optional<Enrolment> enrolment,
    Optional<Credentials> credentials) {
  public KeeperOptions {
    founders = List.copyOf(founders);
  }
}
