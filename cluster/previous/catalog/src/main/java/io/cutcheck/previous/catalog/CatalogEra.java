package io.cutcheck.previous.catalog;

import io.cutcheck.cluster.common.Unavailable;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.UUID;

/**
 * A random name for a stretch of the catalog's history in which it can't have been restored. A
 * restored catalog keeps its id, and gives out the numbers of the lost transactions again. But it
 * must elect a leader first, so each of ZooKeeper's epochs gets a new name.
 */
final class CatalogEra {
  private static final long COUNTER = 0xffff_ffffL;

  private final Znodes znodes;
  private volatile List<Long> connectionSeen = List.of();

  CatalogEra(Znodes znodes) {
    this.znodes = znodes;
  }

  /** The number before those of all transactions that the same leader has made. */
  static long epochStart(long transaction) {
    return transaction & ~COUNTER;
  }

  /** The name as of that transaction, after which the znode was read. Null if there is none yet. */
  String current(long transaction, Optional<Znode> found) throws Unavailable {
    boolean isOver = found.map(Znode::changed).orElse(0L) < epochStart(transaction);
    return nameIn(isOver ? begin(found) : found);
  }

  /** A lone server of an external ZooKeeper has no epochs, so there each new connection counts. */
  void noteConnection() throws Unavailable {
    List<Long> connection = List.of(znodes.tree().session(), znodes.tree().connection());
    if (!connection.equals(connectionSeen)) {
      Optional<Znode> barrier = znodes.read(CatalogPaths.BARRIER);
      if (barrier.isPresent() && epochStart(barrier.get().changed()) == 0) {
        begin(znodes.read(CatalogPaths.ERA));
      }
      connectionSeen = connection;
    }
  }

  /** A version would not do as the condition, since a restored catalog repeats those too. */
  ZnodeOp stillIs(String name) {
    return znodes.expect(pathOf(name), -1);
  }

  private Optional<Znode> begin(Optional<Znode> old) throws Unavailable {
    String name = UUID.randomUUID().toString();
    var change = new ArrayList<ZnodeOp>();
    if (old.isEmpty()) {
      change.add(znodes.create(CatalogPaths.ERA, name));
    } else {
      change.add(znodes.set(CatalogPaths.ERA, name, old.get().version()));
      change.add(znodes.delete(pathOf(nameIn(old)), -1));
    }
    change.add(znodes.create(pathOf(name), null));
    znodes.tree().commit(change); // If that fails, another node has just done the same.
    return znodes.read(CatalogPaths.ERA);
  }

  private static String nameIn(Optional<Znode> found) {
    return found.map(znode -> znode.as(String.class)).orElse(null);
  }

  private static String pathOf(String name) {
    return CatalogPaths.ERA + "/" + name;
  }
}
