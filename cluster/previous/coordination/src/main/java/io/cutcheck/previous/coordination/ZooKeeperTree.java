package io.cutcheck.previous.coordination;

import io.cutcheck.previous.catalog.RequestSizes;
import io.cutcheck.previous.catalog.Znode;
import io.cutcheck.previous.catalog.ZnodeOp;
import io.cutcheck.previous.catalog.ZnodeTree;
import io.cutcheck.cluster.common.Unavailable;
import java.io.Closeable;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import java.util.stream.Gatherers;
import org.apache.curator.framework.CuratorFramework;
import org.apache.curator.framework.recipes.watch.PersistentWatcher;
import org.apache.curator.utils.ZKPaths;
import org.apache.zookeeper.CreateMode;
import org.apache.zookeeper.KeeperException;
import org.apache.zookeeper.Op;
import org.apache.zookeeper.OpResult;
import org.apache.zookeeper.WatchedEvent;
import org.apache.zookeeper.Watcher;
import org.apache.zookeeper.Watcher.Event.EventType;
import org.apache.zookeeper.ZooDefs;
import org.apache.zookeeper.ZooKeeper;
import org.apache.zookeeper.data.Stat;

/**
 * The catalog's znodes in ZooKeeper. It uses the session directly for two things that Curator
 * lacks: many reads under way at once, and a deadline for a call.
 *
 * @param mostRequestBytes what the servers take
 * @param connections how often the client has connected
 */
record ZooKeeperTree(
    CuratorFramework curator, int mostRequestBytes, AtomicLong connections, boolean isExternal)
    implements ZnodeTree {
  /** Long enough to ride out an election, short enough that a client soon hears 503. */
  private static final Duration DEADLINE = Duration.ofSeconds(6);

  private static final int READS_AT_ONCE = 200;
  private static final int REQUESTS_AT_ONCE = 100;

  /** The names of so many runs' checks fill half an answer if each has all the queries it may. */
  private static final int LISTINGS_AT_ONCE = 20;

  /** A broken connection fails its requests much sooner. */
  private static final Duration LONGEST_SILENCE = Duration.ofMinutes(2);

  /** The results are null if the request as a whole has failed. */
  private record Answer(int code, List<OpResult> results) {}

  private interface SessionCall<T> {
    T on(ZooKeeper session) throws KeeperException, InterruptedException;
  }

  /** Two of these are equal if their listeners are, so ZooKeeper keeps one. */
  private record PathWatcher(Consumer<String> listener) implements Watcher {
    @Override
    public void process(WatchedEvent event) {
      listener.accept(event.getPath());
    }
  }

  @Override
  public long session() {
    long standIn = ~connections.get();
    try {
      long id = curator.getZookeeperClient().getZooKeeper().getSessionId();
      return id == 0 ? standIn : id;
    } catch (Exception none) {
      return standIn;
    }
  }

  @Override
  public long connection() {
    return connections.get();
  }

  @Override
  public List<Optional<Znode>> read(List<String> paths) throws Unavailable {
    List<List<Op>> requests =
        RequestSizes.reads(paths).stream()
            .map(some -> some.stream().map(path -> Op.getData(full(path))).toList())
            .toList();
    return pipelined(requests).stream()
        .map(
            result ->
                result instanceof OpResult.GetDataResult found
                    ? Optional.of(znode(found.getData(), found.getStat()))
                    : Optional.<Znode>empty())
        .toList();
  }

  @Override
  public List<String> children(String parent) throws Unavailable {
    return names(many(List.of(Op.getChildren(full(parent)))).getFirst());
  }

  @Override
  public List<List<String>> childrenOfEach(List<String> parents) throws Unavailable {
    List<List<Op>> requests =
        parents.stream()
            .map(parent -> Op.getChildren(full(parent)))
            .gather(Gatherers.windowFixed(LISTINGS_AT_ONCE))
            .toList();
    return pipelined(requests).stream().map(ZooKeeperTree::names).toList();
  }

  private static List<String> names(OpResult result) {
    return result instanceof OpResult.GetChildrenResult found ? found.getChildren() : List.of();
  }

  @Override
  public boolean commit(List<ZnodeOp> operations) throws Unavailable {
    long bytes = RequestSizes.of(operations);
    if (bytes > mostRequestBytes) {
      throw new Unavailable(
          "a change to %s has %d bytes, and ZooKeeper takes %d; raise jute.maxbuffer on its servers and on the nodes"
              .formatted(operations.getLast().path(), bytes, mostRequestBytes));
    }
    List<Op> ops = operations.stream().map(this::toOp).toList();
    return call(
        session -> {
          try {
            session.multi(ops);
            return true;
          } catch (KeeperException.BadVersionException
              | KeeperException.NodeExistsException
              | KeeperException.NoNodeException
              | KeeperException.NotEmptyException conflict) {
            return false;
          }
        });
  }

  @Override
  public Optional<Znode> readAndWatch(String path, Consumer<String> listener) throws Unavailable {
    return call(
        session -> {
          try {
            var stat = new Stat();
            return Optional.of(
                znode(session.getData(full(path), new PathWatcher(listener), stat), stat));
          } catch (KeeperException.NoNodeException absent) {
            return Optional.empty();
          }
        });
  }

  @Override
  public Closeable watchCreations(String parent, Consumer<String> created, Runnable missed) {
    var watcher = new PersistentWatcher(curator, parent, true);
    watcher
        .getListenable()
        .addListener(
            event -> {
              if (event.getType() == EventType.NodeCreated && !event.getPath().equals(parent)) {
                created.accept(ZKPaths.getNodeFromPath(event.getPath()));
              }
            });
    watcher.getResetListenable().addListener(missed);
    watcher.start();
    return watcher;
  }

  private List<OpResult> many(List<Op> reads) throws Unavailable {
    return pipelined(reads.stream().gather(Gatherers.windowFixed(READS_AT_ONCE)).toList());
  }

  /** The results of all these requests' reads. A session keeps its requests in order. */
  private List<OpResult> pipelined(List<List<Op>> requests) throws Unavailable {
    var results = new ArrayList<OpResult>();
    for (var some : requests.stream().gather(Gatherers.windowFixed(REQUESTS_AT_ONCE)).toList()) {
      results.addAll(
          call(session -> some.size() == 1 ? session.multi(some.getFirst()) : send(session, some)));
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

  /** The answers come on the thread that calls watchers, so a watcher must not wait for them. */
  private static List<OpResult> send(ZooKeeper session, List<List<Op>> requests)
      throws KeeperException, InterruptedException {
    var answers = new LinkedBlockingQueue<Answer>();
    for (List<Op> request : requests) {
      session.multi(request, (code, _, _, found) -> answers.add(new Answer(code, found)), null);
    }
    var results = new ArrayList<OpResult>();
    for (int i = 0; i < requests.size(); i++) {
      Answer answer = answers.poll(LONGEST_SILENCE.toMillis(), TimeUnit.MILLISECONDS);
      if (answer == null) {
        throw new KeeperException.RequestTimeoutException();
      }
      if (answer.results() == null) {
        throw KeeperException.create(KeeperException.Code.get(answer.code()));
      }
      results.addAll(answer.results());
    }
    return results;
  }

  private Op toOp(ZnodeOp op) {
    String path = full(op.path());
    return switch (op.type()) {
      case CREATE -> Op.create(path, op.data(), ZooDefs.Ids.OPEN_ACL_UNSAFE, CreateMode.PERSISTENT);
      case SET -> Op.setData(path, op.data(), op.version());
      case DELETE -> Op.delete(path, op.version());
      case CHECK -> Op.check(path, op.version());
    };
  }

  private static Znode znode(byte[] data, Stat stat) {
    return new Znode(
        data,
        stat.getVersion(),
        stat.getNumChildren(),
        stat.getCtime(),
        stat.getMtime(),
        stat.getPzxid(),
        stat.getCzxid(),
        stat.getMzxid());
  }

  private String full(String path) {
    return ZKPaths.makePath(curator.getNamespace(), path);
  }

  private <T> T call(SessionCall<T> call) throws Unavailable {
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
      throw new Unavailable("a call to the catalog was interrupted", e);
    }
    throw new Unavailable(
        "the catalog does not answer: a majority of the ZooKeeper servers must be up", failure);
  }
}
