package io.cutcheck.cluster.store;

import io.cutcheck.cluster.catalog.Catalog;
import io.cutcheck.cluster.catalog.Command;
import io.cutcheck.cluster.catalog.Key;
import io.cutcheck.cluster.catalog.Query;
import io.cutcheck.cluster.common.Unavailable;

/**
 * The catalog for calls that are acknowledged to a client, and that nothing could bring back. A
 * machine that is left alone confirms blocks on its own disks, so that reads and the drain of the
 * others go on. These calls must outlive that machine, as runs do.
 */
public record AcknowledgingCatalog(Catalog catalog, RunStore store) implements Catalog {
  @Override
  public <R> R execute(Command<R> command) throws Unavailable {
    store.requireTwoMachines();
    R answer = catalog.execute(command);
    store.requireTwoMachines(); // The block may have waited until the others counted as gone.
    return answer;
  }

  @Override
  public <R> R read(Query<R> query) throws Unavailable {
    return catalog.read(query);
  }

  @Override
  public <R> R readRecent(Query<R> query) throws Unavailable {
    return catalog.readRecent(query);
  }

  @Override
  public long barrier() throws Unavailable {
    return catalog.barrier();
  }

  @Override
  public long position() {
    return catalog.position();
  }

  @Override
  public Watch watch(Key prefix, Runnable listener) {
    return catalog.watch(prefix, listener);
  }
}
