package io.cutcheck.cluster.catalog.check;

import io.cutcheck.cluster.catalog.Rows;
import io.cutcheck.cluster.catalog.cluster.DrainList;
import io.cutcheck.cluster.catalog.cluster.NodeLimits;
import io.cutcheck.cluster.catalog.cluster.NodeRow;
import io.cutcheck.cluster.catalog.file.FileTable;
import io.cutcheck.cluster.catalog.run.RunRow;
import java.util.Comparator;
import java.util.List;
import java.util.stream.Stream;

/** Chooses the nodes for jobs, from the rows alone. One serves a whole command. */
public final class Owners {
  /** Owns the jobs that no node can take. */
  static final String NOBODY = "";

  private static final int WITHOUT_REPLICAS = 3;

  private final Rows rows;
  private List<String> workers;

  public Owners(Rows rows) {
    this.rows = rows;
  }

  /** Always the same one while it lives, so that a second question finds the trace in memory. */
  public String usual(RunRow run) {
    return candidates(run).stream().findFirst().orElse(NOBODY);
  }

  public String leastBusy(RunRow run) {
    return candidates(run).stream()
        .min(Comparator.comparingLong(node -> CheckTable.jobsOf(rows, node)))
        .orElse(NOBODY);
  }

  /** Whether the run fits into the node's memory, or else into no node's. */
  public boolean suits(String node, RunRow run) {
    return !isTooSmall(node, run) || largeEnough(run).findAny().isEmpty();
  }

  /** Its usual nodes or, if it fits none of those, any that it does. It waits for one to be up. */
  private List<String> candidates(RunRow run) {
    List<String> usual = usualNodes(run);
    List<String> suitable = usual.stream().filter(node -> suits(node, run)).toList();
    return suitable.isEmpty() && !usual.isEmpty()
        ? largeEnough(run).filter(node -> NodeRow.isUp(rows, node)).toList()
        : suitable;
  }

  private boolean isTooSmall(String node, RunRow run) {
    return NodeLimits.TABLE
        .get(rows, node)
        .filter(it -> it.memoryBytes() < run.facts().leastMemoryBytes())
        .isPresent();
  }

  /** Those that take work, or would if they were there. */
  private Stream<String> largeEnough(RunRow run) {
    return NodeLimits.TABLE
        .scan(rows)
        .filter(it -> it.value().memoryBytes() >= run.facts().leastMemoryBytes())
        .map(it -> it.text(0))
        .filter(node -> !DrainList.read(rows).nodes().contains(node))
        .filter(node -> NodeRow.TABLE.get(rows, node).filter(NodeRow::works).isPresent());
  }

  /** The live replicas of its logs or, in a bucket, a few live nodes by a hash of its name. */
  private List<String> usualNodes(RunRow run) {
    List<String> replicas =
        run.isLost() ? List.of() : FileTable.locate(rows, run.logs()).file().replicas();
    return replicas.isEmpty()
        ? preferred(run.name(), workers())
        : replicas.stream().filter(node -> NodeRow.isUp(rows, node)).toList();
  }

  /** The same few of these nodes for each run, by rendezvous hashing. */
  public static List<String> preferred(String run, List<String> nodes) {
    return nodes.stream()
        .sorted(Comparator.comparingLong((String node) -> weight(run, node)))
        .limit(WITHOUT_REPLICAS)
        .toList();
  }

  private static long weight(String run, String node) {
    long mixed = ((long) run.hashCode() << Integer.SIZE) + node.hashCode();
    mixed = (mixed ^ mixed >>> 30) * 0xbf58476d1ce4e5b9L;
    mixed = (mixed ^ mixed >>> 27) * 0x94d049bb133111ebL;
    return mixed ^ mixed >>> 31;
  }

  private List<String> workers() {
    if (workers == null) {
      workers = workers(rows).toList();
    }
    return workers;
  }

  private static Stream<String> workers(Rows rows) {
    return NodeRow.TABLE.values(rows).filter(node -> node.up() && node.works()).map(NodeRow::id);
  }
}
