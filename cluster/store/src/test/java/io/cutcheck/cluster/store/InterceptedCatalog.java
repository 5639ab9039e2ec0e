package io.cutcheck.cluster.store;

import io.cutcheck.cluster.catalog.Catalog;
import io.cutcheck.cluster.catalog.Command;
import io.cutcheck.cluster.catalog.Key;
import io.cutcheck.cluster.catalog.Query;
import io.cutcheck.cluster.common.Unavailable;
import java.util.concurrent.atomic.AtomicReference;

/** A node's catalog, whose calls a test may hold up or falsify. */
record InterceptedCatalog(Catalog catalog, AtomicReference<Interceptor> interceptor)
    implements Catalog {
  /** By default it changes nothing. */
  interface Interceptor {
    default Command<?> before(Command<?> command) throws InterruptedException {
      return command;
    }

    default Object afterRead(Object answer) {
      return answer;
    }

    default long afterBarrier(long position) {
      return position;
    }
  }

  @Override
  @SuppressWarnings("unchecked")
  public <R> R execute(Command<R> command) throws Unavailable {
    try {
      return catalog.execute((Command<R>) interceptor.get().before(command));
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      throw new Unavailable("the node was killed", e);
    }
  }

  @Override
  @SuppressWarnings("unchecked")
  public <R> R read(Query<R> query) throws Unavailable {
    return (R) interceptor.get().afterRead(catalog.read(query));
  }

  @Override
  public <R> R readRecent(Query<R> query) throws Unavailable {
    return read(query);
  }

  @Override
  public long barrier() throws Unavailable {
    return interceptor.get().afterBarrier(catalog.barrier());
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
