package io.cutcheck.cluster.catalog;

import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.databind.DeserializationFeature;
import com.fasterxml.jackson.databind.ObjectMapper;
import io.cutcheck.cluster.common.Unavailable;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.Callable;
import org.apache.curator.framework.CuratorFramework;
import org.apache.curator.utils.ZKPaths;
import org.apache.zookeeper.KeeperException;
import org.apache.zookeeper.Op;
import org.apache.zookeeper.OpResult;
import org.apache.zookeeper.Watcher;
import org.apache.zookeeper.ZooKeeper;
import org.apache.zookeeper.data.Stat;

/**
 * JSON records in znodes. Goes past Curator to the session itself, for two things that Curator
 * lacks: many reads in one request, and a deadline for a call.
 */
final class Znodes {
  /** Long enough to ride out an election, short enough that a client soon hears 503. */
  private static final Duration DEADLINE = Duration.ofSeconds(6);

  private static final int READS_AT_ONCE = 200;
  private static final ObjectMapper JSON =
      new ObjectMapper()
          .setDefaultPropertyInclusion(JsonInclude.Include.NON_NULL)
          .disable(DeserializationFeature.FAIL_ON_UNKNOWN_PROPERTIES);

  /** One znode as read. */
  record Znode(byte[] data, Stat stat) {
    <T> T as(Class<T> type) {
      try {
        return JSON.readValue(data, type);
      } catch (IOException e) {
        throw new UncheckedIOException("an unreadable " + type.getSimpleName(), e);
      }
    }

    int version() {
      return stat.getVersion();
    }
  }

  private interface Call<T> {
    T on(ZooKeeper session) throws KeeperException, InterruptedException;
  }

  private final CuratorFramework curator;

  Znodes(CuratorFramework curator) {
    this.curator = curator;
  }

  Optional<Znode> read(String path) throws Unavailable {
    return read(path, null);
  }

  Optional<Znode> read(String path, Watcher watcher) throws Unavailable {
    return call(
        session -> {
          try {
            var stat = new Stat();
            return Optional.of(new Znode(session.getData(full(path), watcher, stat), stat));
          } catch (KeeperException.NoNodeException absent) {
            return Optional.empty();
          }
        });
  }

  /** Reads in the order given. */
  List<Optional<Znode>> readAll(List<String> paths) throws Unavailable {
    return many(paths.stream().map(path -> Op.getData(full(path))).toList()).stream()
        .map(
            result ->
                result instanceof OpResult.GetDataResult found
                    ? Optional.of(new Znode(found.getData(), found.getStat()))
                    : Optional.<Znode>empty())
        .toList();
  }

  /** The children of all these parents, of which the missing ones have none. */
  List<String> children(List<String> parents) throws Unavailable {
    var names = new ArrayList<String>();
    for (String parent : parents) {
      if (many(List.of(Op.getChildren(full(parent)))).getFirst()
          instanceof OpResult.GetChildrenResult found) {
        names.addAll(found.getChildren());
      }
    }
    return names;
  }

  List<String> children(String parent) throws Unavailable {
    return children(List.of(parent));
  }

  int countChildren(String path) throws Unavailable {
    return read(path).map(znode -> znode.stat().getNumChildren()).orElse(0);
  }

  private List<OpResult> many(List<Op> reads) throws Unavailable {
    var results = new ArrayList<OpResult>();
    for (int from = 0; from < reads.size(); from += READS_AT_ONCE) {
      var some = reads.subList(from, Math.min(reads.size(), from + READS_AT_ONCE));
      results.addAll(call(session -> session.multi(some)));
    }
    for (OpResult result : results) {
      // Only "no such znode" may pass for absence: clean-up acts on it.
      if (result instanceof OpResult.ErrorResult error
          && error.getErr() != KeeperException.Code.NONODE.intValue()) {
        throw new Unavailable("the catalog refuses a read: error " + error.getErr());
      }
    }
    return results;
  }

  /**
   * Applies all or nothing. False means that the catalog was not as the operations assume, which
   * may be the work of these very operations if a reply was lost: read again and decide again.
   */
  boolean commit(List<Op> operations) throws Unavailable {
    return call(
        session -> {
          try {
            session.multi(operations);
            return true;
          } catch (KeeperException.BadVersionException
              | KeeperException.NodeExistsException
              | KeeperException.NoNodeException
              | KeeperException.NotEmptyException conflict) {
            return false;
          }
        });
  }

  boolean commit(Op operation) throws Unavailable {
    return commit(List.of(operation));
  }

  Op create(String path, Object value) {
    return build(() -> curator.transactionOp().create().forPath(path, json(value)).get());
  }

  Op set(String path, Object value, int version) {
    return Op.setData(full(path), json(value), version);
  }

  Op delete(String path, int version) {
    return Op.delete(full(path), version);
  }

  Op expect(String path, int version) {
    return Op.check(full(path), version);
  }

  private String full(String path) {
    return ZKPaths.makePath(curator.getNamespace(), path);
  }

  private static byte[] json(Object value) {
    return value == null ? new byte[0] : build(() -> JSON.writeValueAsBytes(value));
  }

  private static <T> T build(Callable<T> builder) {
    try {
      return builder.call();
    } catch (Exception e) {
      throw new IllegalStateException("can't build a catalog operation", e);
    }
  }

  private <T> T call(Call<T> call) throws Unavailable {
    long deadline = System.nanoTime() + DEADLINE.toNanos();
    Exception failure = null;
    try {
      do {
        try {
          if (curator.getZookeeperClient().isConnected()) {
            return call.on(curator.getZookeeperClient().getZooKeeper());
          }
        } catch (InterruptedException e) {
          throw e;
        } catch (Exception e) {
          failure = e;
        }
        Thread.sleep(50);
      } while (System.nanoTime() - deadline < 0);
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      failure = e;
    }
    throw new Unavailable("the catalog does not answer: a majority of keepers must be up", failure);
  }
}
