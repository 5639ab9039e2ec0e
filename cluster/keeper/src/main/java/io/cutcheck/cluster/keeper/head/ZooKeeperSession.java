package io.cutcheck.cluster.keeper.head;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.apache.zookeeper.ZooDefs.Ids.OPEN_ACL_UNSAFE;

import io.cutcheck.cluster.common.Clock;
import io.cutcheck.cluster.common.Unavailable;
import io.cutcheck.cluster.keeper.head.Arbiter.Versioned;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.Semaphore;
import java.util.stream.IntStream;
import org.apache.zookeeper.CreateMode;
import org.apache.zookeeper.KeeperException;
import org.apache.zookeeper.Watcher;
import org.apache.zookeeper.ZooKeeper;
import org.apache.zookeeper.data.Stat;

/** A session with the real ZooKeeper. */
public final class ZooKeeperSession implements Arbiter.Session {
  private static final String ROOT = "/cutcheck-log";
  private static final String HEAD = ROOT + "/head";
  private static final String BARRIER = ROOT + "/barrier";
  private static final String LEADER = ROOT + "/leader";

  /** The password of the leader's session, with which another keeper can end that. */
  private static final String LEADERS_KEY = ROOT + "/leaders-key";

  private static final List<String> SEATS =
      IntStream.rangeClosed(1, Arbiter.SEATS)
          .mapToObj(number -> ROOT + "/keeper-" + number)
          .toList();
  private static final Duration AFTER_LOST_CONNECTION = Duration.ofMillis(20);

  /** A session that was taken over and could not be closed ends after this. */
  private static final Duration TAKEN_OVER = Duration.ofSeconds(1);

  /** Makes a client that knows the servers and the credentials. */
  public interface Connector {
    /**
     * @param id with the password, that of the session to take over; or zero for a new one
     */
    ZooKeeper connect(Duration timeout, Watcher watcher, long id, byte[] password)
        throws IOException;
  }

  private interface Call<T> {
    T make() throws KeeperException, InterruptedException;
  }

  private final Semaphore changes = new Semaphore(0);
  private final Connector connector;
  private final ZooKeeper client;
  private final Clock clock;
  private final Duration patience;
  private volatile boolean givenUp;

  private ZooKeeperSession(Connector connector, Duration timeout, Clock clock) throws IOException {
    this.clock = clock;
    this.connector = connector;
    client = connector.connect(timeout, _ -> changes.release(), 0, new byte[16]);
    patience = timeout.multipliedBy(2);
  }

  public static ZooKeeperSession open(Connector connector, Duration timeout, Clock clock)
      throws IOException, InterruptedException {
    var session = new ZooKeeperSession(connector, timeout, clock);
    try {
      session.call(() -> session.create(ROOT, new byte[0], CreateMode.PERSISTENT));
      session.call(() -> session.create(BARRIER, new byte[0], CreateMode.PERSISTENT));
      return session;
    } catch (IOException | InterruptedException e) {
      session.close();
      throw e;
    }
  }

  @Override
  public boolean hasEnded() {
    return givenUp || !client.getState().isAlive();
  }

  @Override
  public Optional<String> leader() throws IOException, InterruptedException {
    return call(() -> owner(LEADER));
  }

  @Override
  public List<String> seated() throws IOException, InterruptedException {
    var owners = new ArrayList<String>();
    for (String seat : SEATS) {
      call(() -> owner(seat)).ifPresent(owners::add);
    }
    return owners;
  }

  @Override
  public void awaitChange(Duration limit) throws InterruptedException {
    clock.await(limit, changes::tryAcquire);
    changes.drainPermits();
  }

  @Override
  public boolean lead(String node) throws IOException, InterruptedException {
    boolean leads = call(() -> own(LEADER, node));
    if (leads) {
      call(() -> create(LEADERS_KEY, client.getSessionPasswd(), CreateMode.EPHEMERAL));
    }
    return leads;
  }

  @Override
  public void depose(String node) throws IOException, InterruptedException {
    var key = new Stat();
    var owner = new Stat();
    byte[] password = call(() -> valueOf(LEADERS_KEY, key));
    byte[] name = call(() -> valueOf(LEADER, owner));
    if (password.length > 0
        && key.getEphemeralOwner() == owner.getEphemeralOwner()
        && node.equals(new String(name, UTF_8))) {
      var heard = new Semaphore(0);
      ZooKeeper taken =
          connector.connect(TAKEN_OVER, _ -> heard.release(), key.getEphemeralOwner(), password);
      try {
        // A client that is closed before its thread has begun to connect tells no server.
        clock.await(TAKEN_OVER, heard::tryAcquire);
      } finally {
        taken.close();
      }
    }
  }

  /** Empty if there is no such znode. */
  private byte[] valueOf(String path, Stat stat) throws KeeperException, InterruptedException {
    try {
      return client.getData(path, false, stat);
    } catch (KeeperException.NoNodeException absent) {
      return new byte[0];
    }
  }

  @Override
  public boolean takeSeat(String node) throws IOException, InterruptedException {
    for (String seat : SEATS) {
      if (call(() -> own(seat, node))) {
        return true;
      }
    }
    return false;
  }

  @Override
  public void prove() throws IOException, InterruptedException {
    call(() -> client.setData(BARRIER, new byte[0], -1));
  }

  @Override
  public Versioned head() throws IOException, InterruptedException {
    return call(this::readHead);
  }

  @Override
  public Versioned replaceHead(Versioned expected, byte[] value)
      throws IOException, InterruptedException {
    var wanted = new Versioned(value, expected.version() + 1);
    call(
        () -> {
          try {
            // The version wraps around. At -1 ZooKeeper ignores it, but only the leader writes.
            return expected.value().length == 0
                ? client.create(HEAD, value, OPEN_ACL_UNSAFE, CreateMode.PERSISTENT)
                : client.setData(HEAD, value, expected.version());
          } catch (KeeperException.BadVersionException | KeeperException.NodeExistsException e) {
            // An earlier attempt may have succeeded, and lost its answer.
            Versioned found = readHead();
            if (found.version() != wanted.version() || !Arrays.equals(found.value(), value)) {
              throw e;
            }
            return found;
          }
        });
    return wanted;
  }

  private Versioned readHead() throws KeeperException, InterruptedException {
    try {
      var stat = new Stat();
      return new Versioned(client.getData(HEAD, false, stat), stat.getVersion());
    } catch (KeeperException.NoNodeException beforeTheFirstBlock) {
      return Versioned.ABSENT;
    }
  }

  private Optional<String> owner(String path) throws KeeperException, InterruptedException {
    try {
      return client.exists(path, true) == null
          ? Optional.empty()
          : Optional.of(new String(client.getData(path, false, null), UTF_8));
    } catch (KeeperException.NoNodeException justLeft) {
      return Optional.empty();
    }
  }

  private boolean own(String path, String node) throws KeeperException, InterruptedException {
    return create(path, node.getBytes(UTF_8), CreateMode.EPHEMERAL)
        || client.exists(path, false) instanceof Stat stat
            && stat.getEphemeralOwner() == client.getSessionId();
  }

  private boolean create(String path, byte[] value, CreateMode mode)
      throws KeeperException, InterruptedException {
    try {
      client.create(path, value, OPEN_ACL_UNSAFE, mode);
      return true;
    } catch (KeeperException.NodeExistsException taken) {
      return false;
    }
  }

  /** Repeats the call until it is answered, so that an election in ZooKeeper deposes nobody. */
  private <T> T call(Call<T> call) throws Unavailable, InterruptedException {
    if (givenUp) {
      throw new Unavailable("the ZooKeeper session has ended");
    }
    for (long start = clock.nanoTime(); ; clock.sleep(AFTER_LOST_CONNECTION)) {
      try {
        return call.make();
      } catch (KeeperException.ConnectionLossException | KeeperException.SessionMovedException e) {
        if (hasEnded() || clock.hasElapsed(patience, start)) {
          givenUp = true;
          throw new Unavailable("no majority of the ZooKeeper servers answers", e);
        }
      } catch (KeeperException e) {
        givenUp = true;
        throw new Unavailable("ZooKeeper: " + e.getMessage(), e);
      }
    }
  }

  @Override
  public void close() {
    givenUp = true;
    changes.release();
    try {
      client.close();
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
    }
  }
}
