package io.cutcheck.previous.catalog;

import com.fasterxml.jackson.databind.JsonNode;
import io.cutcheck.cluster.common.Unavailable;
import java.util.List;
import java.util.Optional;
import java.util.SortedMap;
import java.util.TreeMap;

/**
 * What is stored of the suites' issues. An entry is never removed, and the later of two versions
 * wins, so copies of the table can be merged in any order.
 */
public final class IssueTable {
  private static final int MOST_ISSUES = 10_000;

  /**
   * @param changed when a person last changed it, in milliseconds of the time of day; 0 if none has
   * @param issue not read by the catalog
   */
  public record StoredIssue(long changed, JsonNode issue) {
    StoredIssue orLater(StoredIssue other) {
      return other.changed > changed ? other : this;
    }
  }

  private final Znodes znodes;
  private final List<CatalogListener> listeners;

  IssueTable(Znodes znodes, List<CatalogListener> listeners) {
    this.znodes = znodes;
    this.listeners = listeners;
  }

  /** The entries of the suite with this bare name, by their own names. */
  public SortedMap<String, StoredIssue> of(String suite) throws Unavailable {
    var entries = new TreeMap<String, StoredIssue>();
    read(key(suite, ""))
        .forEach((key, entry) -> entries.put(key.substring(suite.length() + 1), entry));
    return entries;
  }

  /** Stores an issue unless it is stored, or half the room is taken: the rest is for people. */
  public void add(String suite, String name, JsonNode issue) throws Unavailable {
    if (znodes.countChildren(CatalogPaths.ISSUES) < MOST_ISSUES / 2) {
      put(key(suite, name), new StoredIssue(0, issue));
    }
  }

  /** Stores a person's change. It returns once the store has a copy that outlives the catalog. */
  public void change(String suite, String name, JsonNode issue, long nowMillis) throws Unavailable {
    Optional<Znode> old = znodes.read(path(key(suite, name)));
    if (old.isEmpty() && znodes.countChildren(CatalogPaths.ISSUES) >= MOST_ISSUES) {
      throw new Unavailable("the catalog has " + MOST_ISSUES + " issues already");
    }
    // This node's clock may be behind that of the last change.
    long after = old.map(znode -> znode.as(StoredIssue.class).changed() + 1).orElse(1L);
    var entry = new StoredIssue(Math.max(nowMillis, after), issue);
    put(key(suite, name), entry);
    for (CatalogListener listener : listeners) {
      listener.sharedChanged(SharedRecords.ofIssue(key(suite, name), entry));
    }
  }

  /** Every entry, in the form that {@link #restore} takes. */
  SortedMap<String, StoredIssue> export() throws Unavailable {
    return read("");
  }

  void restore(SortedMap<String, StoredIssue> exported) throws Unavailable {
    for (var entry : exported.entrySet()) {
      put(entry.getKey(), entry.getValue());
    }
  }

  /**
   * Takes from a copy the mutes and merges, and their ends, that the catalog lacks, with the issues
   * that they name. Until a rebuild, a restored catalog would otherwise deny them.
   */
  public void revise(SortedMap<String, StoredIssue> copy) throws Unavailable {
    if (copy.values().stream().anyMatch(entry -> entry.changed() > 0)) {
      var lacking = new TreeMap<>(copy);
      lacking.entrySet().removeAll(export().entrySet());
      restore(lacking);
    }
  }

  private void put(String key, StoredIssue entry) throws Unavailable {
    for (int attempt = 0; attempt < Catalog.ATTEMPTS; attempt++) {
      Optional<Znode> old = znodes.read(path(key));
      boolean done =
          old.isEmpty()
              ? znodes.commit(znodes.create(path(key), entry))
              : old.get().as(StoredIssue.class).changed() >= entry.changed()
                  || znodes.commit(znodes.set(path(key), entry, old.get().version()));
      if (done) {
        return;
      }
    }
    throw Catalog.contended(key);
  }

  private SortedMap<String, StoredIssue> read(String prefix) throws Unavailable {
    List<String> keys =
        znodes.children(CatalogPaths.ISSUES).stream()
            .filter(key -> key.startsWith(prefix))
            .toList();
    List<Optional<Znode>> found = znodes.readAll(keys.stream().map(IssueTable::path).toList());
    var entries = new TreeMap<String, StoredIssue>();
    for (int at = 0; at < keys.size(); at++) {
      String key = keys.get(at);
      found.get(at).ifPresent(znode -> entries.put(key, znode.as(StoredIssue.class)));
    }
    return entries;
  }

  private static String key(String suite, String name) {
    return suite + "," + name;
  }

  private static String path(String key) {
    return CatalogPaths.ISSUES + "/" + key;
  }
}
