package io.cutcheck.previous.catalog;

import io.cutcheck.cluster.common.NameRule;
import io.cutcheck.cluster.common.Unavailable;
import java.util.List;
import java.util.Optional;

/** The suites' texts. Each is written once and kept for good, since reports refer to it. */
public final class SuiteTable {
  /** Escaped as JSON, a text of this size still fits ZooKeeper's default limit for a znode. */
  public static final int MAX_BYTES = 480 << 10;

  /** What became of a suite that was offered. */
  public enum Outcome {
    CREATED,
    SAME,
    DIFFERENT
  }

  /** Refuses a text for which there is no room. */
  @FunctionalInterface
  public interface Admission {
    void require(int textsStored) throws Unavailable;
  }

  private final Znodes znodes;
  private final List<CatalogListener> listeners;

  SuiteTable(Znodes znodes, List<CatalogListener> listeners) {
    this.listeners = listeners;
    this.znodes = znodes;
  }

  /** Returns once the store has a copy that outlives the catalog, also if it was there already. */
  public Outcome put(String name, String text) throws Unavailable {
    return copied(name, text, create(name, text));
  }

  /** The same, but no other such call stores a text between the admission and this one's. */
  public Outcome put(String name, String text, Admission admission) throws Unavailable {
    return copied(name, text, createInTurn(name, text, admission));
  }

  private Outcome copied(String name, String text, Outcome outcome) throws Unavailable {
    if (outcome != Outcome.DIFFERENT) {
      for (CatalogListener listener : listeners) {
        listener.sharedChanged(SharedRecords.ofSuite(name, text));
      }
    }
    return outcome;
  }

  /**
   * Gets back the versions that a restore has lost. Otherwise the next edit would take the name of
   * one, and a rebuild would put a later one above it.
   */
  public void recall() throws Unavailable {
    for (CatalogListener listener : listeners) {
      listener.recallSuites();
    }
  }

  Outcome create(String name, String text) throws Unavailable {
    if (znodes.commit(znodes.create(path(name), text))) {
      listeners.forEach(CatalogListener::suitesChanged);
      return Outcome.CREATED;
    }
    String stored = read(name).orElseThrow(() -> new Unavailable("the catalog is not laid out"));
    return stored.equals(text) ? Outcome.SAME : Outcome.DIFFERENT;
  }

  /** It tries again for as long as others get their texts stored. */
  private Outcome createInTurn(String name, String text, Admission admission) throws Unavailable {
    int tried = -1;
    while (true) {
      Znode turn =
          znodes
              .read(CatalogPaths.SUITES)
              .orElseThrow(() -> new Unavailable("the catalog is not laid out"));
      if (turn.version() == tried) {
        throw Catalog.contended(name);
      }
      tried = turn.version();
      admission.require(turn.children());
      if (znodes.commit(
          List.of(znodes.create(path(name), text), znodes.set(CatalogPaths.SUITES, null, tried)))) {
        listeners.forEach(CatalogListener::suitesChanged);
        return Outcome.CREATED;
      }
      if (read(name).orElse(null) instanceof String stored) {
        return stored.equals(text) ? Outcome.SAME : Outcome.DIFFERENT;
      }
    }
  }

  public Optional<String> read(String name) throws Unavailable {
    return znodes.read(path(name)).map(znode -> znode.as(String.class));
  }

  /** The transaction that stored it, or zero if none has. */
  public long created(String name) throws Unavailable {
    return znodes.read(path(name)).map(Znode::created).orElse(0L);
  }

  public int count() throws Unavailable {
    return znodes.countChildren(CatalogPaths.SUITES);
  }

  public List<String> names() throws Unavailable {
    return znodes.children(CatalogPaths.SUITES).stream().sorted().toList();
  }

  private static String path(String name) {
    return CatalogPaths.SUITES + "/" + NameRule.require(name);
  }
}
