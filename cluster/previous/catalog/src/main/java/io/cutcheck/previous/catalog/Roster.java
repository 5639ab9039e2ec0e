package io.cutcheck.previous.catalog;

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
 * @param copies of the nodes that have told it, which earlier versions don't
 */
public record Roster(
    boolean used, SortedMap<String, Holder> nodes, Loss loss, SortedMap<String, Copies> copies) {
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

  /**
   * @param fewest with which a run on the node's disk may still be stored, whatever is wanted now
   * @param turn of two entries of one node, that of the later counts
   */
  public record Copies(int fewest, long turn) {
    private Copies or(Copies other) {
      return turn > other.turn || turn == other.turn && fewest <= other.fewest ? this : other;
    }
  }

  public Roster {
    copies = copies == null ? new TreeMap<>() : copies;
  }

  public Roster(boolean used, SortedMap<String, Holder> nodes, Loss loss) {
    this(used, nodes, loss, null);
  }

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
  public boolean mayHaveOnlyCopies(List<String> some, int wanted) {
    int fewest = some.stream().mapToInt(node -> fewestCopies(node, wanted)).min().orElse(wanted);
    return some.size() > fewest / 2
        && (fewest == 1 || machines(some) > 1 || machines(holders(_ -> true)) == 1);
  }

  /** With how few the node's runs may be stored. It is never more than are wanted. */
  public int fewestCopies(String node, int wanted) {
    return copies.get(node) instanceof Copies told ? Math.min(told.fewest(), wanted) : wanted;
  }

  public Roster withFewestCopies(String node, int fewest) {
    Copies told = copies.get(node);
    if (told != null && told.fewest() == fewest) {
      return this;
    }
    var all = new TreeMap<>(copies);
    all.put(node, new Copies(fewest, told == null ? 0 : told.turn() + 1));
    return new Roster(used, nodes, loss, all);
  }

  public Roster with(Loss sign) {
    return new Roster(used, nodes, sign, copies);
  }

  public Roster usedIf(boolean storesRuns) {
    return new Roster(used || storesRuns, nodes, loss, copies);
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
    var both = new TreeMap<>(copies);
    copy.copies.forEach((node, told) -> both.merge(node, told, Copies::or));
    return new Roster(used || copy.used, nodes, loss, both).with(later);
  }

  private Roster with(Map<String, Holder> changed) {
    var all = new TreeMap<>(nodes);
    all.putAll(changed);
    all.keySet().stream()
        .filter(node -> all.get(node).standing() == Standing.RELEASED)
        .skip(MOST_RELEASED)
        .toList()
        .forEach(all::remove);
    var told = new TreeMap<>(copies);
    told.keySet().retainAll(all.keySet());
    return new Roster(used, all, loss, told);
  }

  private long machines(List<String> some) {
    return some.stream().map(node -> nodes.get(node).machine()).distinct().count();
  }
}
