package io.cutcheck.cluster.catalog;

import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.Predicate;

/**
 * The nodes whose disks may hold acknowledged runs, be they up or down. The catalog has it, and so
 * has each disk, so that a lost or restored catalog still learns whom to miss.
 *
 * @param used whether the cluster has ever stored a run
 * @param loss the latest sign that this catalog has taken a lost one's place, or null
 */
public record Roster(boolean used, SortedMap<String, Holder> nodes, Loss loss) {
  static final Roster NONE = new Roster(false, new TreeMap<>(), null);
  private static final int MOST_RELEASED = 1000;

  /** What is known of a node's disk. */
  public enum Standing {
    HOLDS,
    /** It takes no more runs, and has said that the catalog knows all that it has. */
    VOUCHED,
    RELEASED
  }

  /** Of two entries of one node, that of the later turn counts. Those of releases are odd. */
  public record Holder(String url, String machine, long turn, Standing standing) {
    private Holder in(Standing next, long turns) {
      return new Holder(url, machine, turn + turns, next);
    }
  }

  /**
   * @param catalog the lost one's id
   * @param witness the node that has told of it
   * @param session if not null, the witness may be a stray, and counts only in this session
   */
  public record Loss(String catalog, String witness, Long session) {}

  /** Those that have not been released. */
  public List<String> holders(Predicate<String> which) {
    return nodes.keySet().stream()
        .filter(node -> !is(node, Standing.RELEASED) && which.test(node))
        .toList();
  }

  public boolean is(String node, Standing standing) {
    return nodes.containsKey(node) && nodes.get(node).standing() == standing;
  }

  public boolean hasHolder(String node, String url) {
    return nodes.containsKey(node)
        && !is(node, Standing.RELEASED)
        && nodes.get(node).url().equals(url);
  }

  /** Whether an acknowledged run may lie on these holders alone. */
  public boolean mayHaveOnlyCopies(List<String> some, int copies) {
    return some.size() > copies / 2
        && (copies == 1 || machines(some) > 1 || machines(holders(_ -> true)) == 1);
  }

  public Roster with(Loss sign) {
    return new Roster(used, nodes, sign);
  }

  public Roster usedIf(boolean storesRuns) {
    return new Roster(used || storesRuns, nodes, loss);
  }

  /** With a node that takes runs. */
  public Roster enrolling(String node, String url, String machine) {
    if (is(node, Standing.HOLDS) && hasHolder(node, url)) {
      return this;
    }
    long turn = nodes.containsKey(node) ? (nodes.get(node).turn() | 1) + 1 : 0;
    return with(Map.of(node, new Holder(url, machine, turn, Standing.HOLDS)));
  }

  public Roster vouchedBy(Collection<String> some) {
    var changed = new TreeMap<String, Holder>();
    holders(some::contains).forEach(n -> changed.put(n, nodes.get(n).in(Standing.VOUCHED, 0)));
    return with(changed);
  }

  public Roster releasing(Collection<String> some) {
    var changed = new TreeMap<String, Holder>();
    holders(some::contains).forEach(n -> changed.put(n, nodes.get(n).in(Standing.RELEASED, 1)));
    return with(changed);
  }

  /** With what a disk's copy knows besides. A word that was given there was on another catalog. */
  public Roster merging(Roster copy) {
    var later = new TreeMap<String, Holder>();
    copy.nodes.forEach(
        (node, holder) -> {
          if (!nodes.containsKey(node) || nodes.get(node).turn() < holder.turn()) {
            later.put(
                node, copy.is(node, Standing.VOUCHED) ? holder.in(Standing.HOLDS, 0) : holder);
          }
        });
    return with(later).usedIf(copy.used);
  }

  private Roster with(Map<String, Holder> changed) {
    var all = new TreeMap<>(nodes);
    all.putAll(changed);
    all.keySet().stream()
        .filter(node -> all.get(node).standing() == Standing.RELEASED)
        .skip(MOST_RELEASED)
        .toList()
        .forEach(all::remove);
    return new Roster(used, all, loss);
  }

  private long machines(List<String> some) {
    return some.stream().map(node -> nodes.get(node).machine()).distinct().count();
  }
}
