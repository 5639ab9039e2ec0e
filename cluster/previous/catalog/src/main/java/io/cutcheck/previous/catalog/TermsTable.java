package io.cutcheck.previous.catalog;

import io.cutcheck.cluster.common.Unavailable;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.UnaryOperator;

/** The numbers of copies and the retention times that nodes have promised to their clients. */
public final class TermsTable {
  /**
   * One value of a setting.
   *
   * @param nodes a few of those that were last started with it
   * @param withdrawn a few of those that once promised as much, and were since started with less
   */
  public record Promise(long value, List<String> nodes, List<String> withdrawn) {}

  /** A machine of the cluster, and a node that was last seen on it. */
  public record Machine(String name, String node) {}

  /** All the values that still bind the cluster, and a few machines over which runs are spread. */
  public record Promises(
      List<Promise> copies,
      List<Promise> retentionMillis,
      List<Machine> machines,
      List<Machine> kernels) {
    public static final Promises NONE = new Promises(List.of(), List.of(), List.of(), List.of());
  }

  private final Znodes znodes;

  TermsTable(Znodes znodes) {
    this.znodes = znodes;
  }

  public Promises read() throws Unavailable {
    return parse(znodes.read(CatalogPaths.TERMS));
  }

  /** Also reports the next change; see {@link ZnodeTree#readAndWatch}. */
  public Promises readAndWatch(Consumer<String> listener) throws Unavailable {
    return parse(znodes.tree().readAndWatch(CatalogPaths.TERMS, listener));
  }

  /** Writes nothing unless the change makes a difference. */
  public void update(UnaryOperator<Promises> change) throws Unavailable {
    for (int attempt = 0; attempt < Catalog.ATTEMPTS; attempt++) {
      Optional<Znode> old = znodes.read(CatalogPaths.TERMS);
      Promises changed = change.apply(parse(old));
      if (changed.equals(parse(old))
          || znodes.commit(
              old.isEmpty()
                  ? znodes.create(CatalogPaths.TERMS, changed)
                  : znodes.set(CatalogPaths.TERMS, changed, old.get().version()))) {
        return;
      }
    }
    throw Catalog.contended("the cluster's copies and retention");
  }

  /** Forgets the machines that are remembered by these nodes. */
  public void forgetMachinesOf(Set<String> nodes) throws Unavailable {
    update(
        all ->
            new Promises(
                all.copies(),
                all.retentionMillis(),
                without(all.machines(), nodes),
                without(all.kernels(), nodes)));
  }

  private static List<Machine> without(List<Machine> machines, Set<String> nodes) {
    return machines.stream().filter(known -> !nodes.contains(known.node())).toList();
  }

  private static Promises parse(Optional<Znode> znode) {
    return znode.map(found -> found.as(Promises.class)).orElse(Promises.NONE);
  }
}
