package io.cutcheck.cluster.migration;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.cutcheck.cluster.common.Unavailable;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.Callable;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.stream.Gatherers;
import java.util.stream.Stream;
import org.apache.curator.framework.CuratorFramework;
import org.apache.zookeeper.KeeperException;
import org.apache.zookeeper.ZooKeeper;
import org.apache.zookeeper.data.Stat;

/**
 * The znodes under {@code /cutcheck}, through one session. Failures are unchecked, so that many
 * requests can be under way in a stream.
 */
record OldTree(ZooKeeper session) {
  static final String ROOT = "/cutcheck";

  /** A znode has at most about a megabyte. */
  private static final int AT_ONCE = 64;

  /** A walk holds the names of so many znodes' children, which is half of all runs' at most. */
  private static final int WINDOW = 128;

  /** Its path is within the tree. */
  record Znode(String path, byte[] data, Stat stat) {
    String name() {
      return path.substring(path.lastIndexOf('/') + 1);
    }

    String text() {
      return new String(data, UTF_8);
    }

    <T> T as(Class<T> type) {
      return OldJson.parse(data, type, "the znode " + ROOT + path);
    }
  }

  /** One request to ZooKeeper. */
  interface Operation<T> {
    T on(String fullPath) throws KeeperException, InterruptedException;
  }

  /** Gives the tree in the node's present session, with all that others have written so far. */
  interface Source {
    OldTree current() throws IOException;
  }

  /** Work that may fail unchecked. */
  interface Work<T> {
    T run() throws IOException, InterruptedException;
  }

  static Source of(CuratorFramework curator) {
    return () -> synced(curator.getZookeeperClient()::getZooKeeper);
  }

  static OldTree synced(Callable<ZooKeeper> sessions) throws Unavailable {
    try {
      ZooKeeper session = sessions.call();
      session.sync(ROOT);
      return new OldTree(session);
    } catch (Exception e) {
      throw unavailable(e);
    }
  }

  /** A refusal, too, is something that the caller shows, and tries again. */
  static <T> T checked(Work<T> work) throws IOException, InterruptedException {
    try {
      return work.run();
    } catch (UncheckedIOException e) {
      throw e.getCause();
    } catch (UpgradeRefused refused) {
      throw new Unavailable(refused.getMessage(), refused);
    }
  }

  /** Empty if there is no such znode. */
  static <T> Optional<T> call(String path, Operation<T> operation) {
    try {
      return Optional.ofNullable(operation.on(ROOT + path));
    } catch (KeeperException.NoNodeException absent) {
      return Optional.empty();
    } catch (KeeperException | InterruptedException e) {
      throw new UncheckedIOException(unavailable(e));
    }
  }

  private static Unavailable unavailable(Exception cause) {
    if (cause instanceof InterruptedException) {
      Thread.currentThread().interrupt();
    }
    return new Unavailable("this node can't reach ZooKeeper: " + cause, cause);
  }

  Optional<Znode> read(String path) {
    var stat = new Stat();
    return call(
        path,
        full -> {
          byte[] data = session.getData(full, false, stat);
          return new Znode(path, data == null ? new byte[0] : data, stat);
        });
  }

  <T> Optional<T> read(String path, Class<T> type) {
    return read(path).filter(znode -> znode.data().length > 0).map(znode -> znode.as(type));
  }

  /** Sorted. */
  List<String> names(String parent) {
    return call(parent, full -> session.getChildren(full, false)).orElse(List.of()).stream()
        .sorted()
        .toList();
  }

  Stream<String> paths(String parent) {
    return names(parent).stream().map(name -> parent + "/" + name);
  }

  /** Lazily, by name. */
  Stream<Znode> children(String parent) {
    return concurrently(paths(parent), this::read).flatMap(Optional::stream);
  }

  /** Visits each znode before it lists its children. Most have none, which the visit tells. */
  void walk(Function<String, Optional<Stat>> visit) {
    walk(paths("").toList(), visit, _ -> {});
  }

  /** Visits each znode after its children. */
  void walkUpwards(Consumer<String> visit) {
    walk(
        paths("").toList(),
        path -> read(path).map(Znode::stat),
        some -> forEachConcurrently(some.stream(), visit));
  }

  private void walk(
      List<String> level, Function<String, Optional<Stat>> before, Consumer<List<String>> after) {
    Function<String, Stream<String>> children =
        path ->
            before.apply(path).filter(it -> it.getNumChildren() > 0).isPresent()
                ? paths(path)
                : Stream.empty();
    for (List<String> some : level.stream().gather(Gatherers.windowFixed(WINDOW)).toList()) {
      walk(concurrently(some.stream(), children).flatMap(paths -> paths).toList(), before, after);
      after.accept(some);
    }
  }

  /** In the order given. */
  static <T, R> Stream<R> concurrently(Stream<T> items, Function<T, R> work) {
    return items.gather(Gatherers.mapConcurrent(AT_ONCE, work));
  }

  static <T> void forEachConcurrently(Stream<T> items, Consumer<T> work) {
    concurrently(
            items,
            item -> {
              work.accept(item);
              return item;
            })
        .forEach(_ -> {});
  }
}
