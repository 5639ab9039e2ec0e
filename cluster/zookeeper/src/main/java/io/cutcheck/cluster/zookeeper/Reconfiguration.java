package io.cutcheck.cluster.zookeeper;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import org.apache.curator.framework.CuratorFramework;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Makes a node one of the servers of a running cluster, by ZooKeeper's reconfiguration. The servers
 * that stay are a majority before and after, so nothing stops. The newcomer is then just a server
 * with a blank disk. It gets a new server id, so that the old machine is harmless if it returns.
 *
 * @param replaced the server that leaves in the same step, if any
 */
public record Reconfiguration(ServerAddress newcomer, Optional<ServerAddress> replaced) {
  private static final Logger LOG = LoggerFactory.getLogger(Reconfiguration.class);
  private static final Duration RETRY = Duration.ofSeconds(2);

  /** ZooKeeper lets only its superuser do this. The password is no secret. */
  private static final String SUPERUSER = "node:reconfiguration";

  /** The user's name, and the SHA-1 of the above. */
  static final String SUPERUSER_DIGEST = "node:K3xA3zWGNV/O1sIafk4uHnm29i4=";

  /** Tries until it is done or the thread is interrupted. Doing it again changes nothing. */
  public void carryOut(CuratorFramework curator) {
    try {
      while (!attempt(curator)) {
        Thread.sleep(RETRY);
      }
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
    }
  }

  /** Whether it will make the newcomer a server, if this ensemble doesn't have it yet. */
  boolean appliesTo(Ensemble ensemble) {
    return replaced.isEmpty() || ensemble.idOf(replaced.get()).isPresent();
  }

  String inWords() {
    return newcomer + replaced.map(old -> " in place of " + old).orElse("");
  }

  private boolean attempt(CuratorFramework curator) throws InterruptedException {
    try {
      Ensemble now = Ensemble.servedTo(curator);
      if (now.idOf(newcomer).isPresent()) {
        return true;
      }
      if (!appliesTo(now)) {
        LOG.error(
            "can't replace {}: the ZooKeeper servers are {}", replaced.get(), now.addresses());
        return true;
      }
      long id = Collections.max(now.servers().keySet()) + 1;
      curator.getZookeeperClient().getZooKeeper().addAuthInfo("digest", SUPERUSER.getBytes(UTF_8));
      curator
          .reconfig()
          .joining(List.of(Ensemble.line(id, newcomer)))
          .leaving(replaced.flatMap(now::idOf).map(String::valueOf).stream().toList())
          .fromConfig(now.version())
          .forEnsemble();
      LOG.info(
          "{} is now a ZooKeeper server{}",
          newcomer,
          replaced.map(r -> ", in place of " + r).orElse(""));
      return true;
    } catch (InterruptedException e) {
      throw e;
    } catch (Exception e) {
      LOG.warn("can't become a ZooKeeper server yet: {}", e.toString());
      return false;
    }
  }
}
