package io.cutcheck.cluster.store;

import io.cutcheck.cluster.catalog.Catalog;
import io.cutcheck.cluster.catalog.cluster.Terms;
import io.cutcheck.cluster.catalog.node.DrainList;
import io.cutcheck.cluster.peer.Peers;
import java.io.IOException;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CopyOnWriteArrayList;

/**
 * Reads {@link StoreView}s, refuses those of a catalog that these files don't belong to, and
 * remembers the newest terms and drain list that it has seen.
 */
public final class StoreViewReader {
  /** Fails unless the files belong to the store with this id, which may be empty, or can now. */
  public interface Owner {
    void require(String storeId) throws IOException;

    /** A forced rebuild has given the files of those stores to the one with this id. */
    default void succeed(List<String> formerIds, String storeId) throws IOException {}
  }

  private final Catalog catalog;
  private final Peers peers;
  private final String location;
  private final Owner owner;
  private final List<Runnable> listeners = new CopyOnWriteArrayList<>();
  private volatile Terms terms = Terms.NONE;
  private volatile DrainList drain = DrainList.EMPTY;
  private long newestStamp;

  public StoreViewReader(Catalog catalog, Peers peers, String location, Owner owner) {
    this.catalog = catalog;
    this.peers = peers;
    this.location = location;
    this.owner = owner;
  }

  /** Has every command that was answered before this call. The name may be null. */
  public StoreView current(String file) throws IOException {
    return accept(catalog.read(new StoreView.Read(catalog.position(), file)));
  }

  /** Has all that this node has heard of, and needs no barrier. */
  public StoreView recent(String file) throws IOException {
    StoreView view = catalog.readRecent(new StoreView.Read(catalog.position(), file));
    return view.terms().storeId().isEmpty() ? current(file) : accept(view);
  }

  /** Lets a node that starts give up at once. */
  public void requireLocation() throws IOException {
    Terms recorded = catalog.read(new StoreView.Read(0, null)).terms();
    if (isElsewhere(recorded)) {
      throw new WrongStore(recorded.location(), location);
    }
  }

  /** Fails unless an answer that came with this id is of the catalog that the files belong to. */
  public void requireStore(String storeId) throws IOException {
    if (storeId.isEmpty()) {
      throw new ForeignCatalog("the catalog has no files of this store");
    }
    owner.require(storeId);
  }

  /** Hears of new terms and of a new drain list. It must not block. */
  public void onChange(Runnable listener) {
    listeners.add(listener);
  }

  public Peers peers() {
    return peers;
  }

  public String location() {
    return location;
  }

  public Terms terms() {
    return terms;
  }

  public DrainList drain() {
    return drain;
  }

  private boolean isElsewhere(Terms recorded) {
    return !recorded.location().isEmpty() && !recorded.location().equals(location);
  }

  private StoreView accept(StoreView view) throws IOException {
    if (isElsewhere(view.terms())) {
      throw new ForeignCatalog(new WrongStore(view.terms().location(), location).getMessage());
    }
    owner.succeed(view.formerStores(), view.terms().storeId());
    owner.require(view.terms().storeId());
    remember(view);
    return view;
  }

  /** Answers may overtake each other. A rebuild may set the version back, but not the stamp. */
  private synchronized void remember(StoreView view) {
    List<Object> before = List.of(terms, drain);
    if (view.stamp() > newestStamp || view.terms().version() > terms.version()) {
      terms = view.terms();
    }
    if (view.stamp() > newestStamp || view.drain().at() > drain.at()) {
      drain = view.drain();
      peers.setDraining(Set.copyOf(drain.nodes()));
    }
    newestStamp = Math.max(newestStamp, catalog.position());
    if (!before.equals(List.of(terms, drain))) {
      listeners.forEach(Runnable::run);
    }
  }
}
