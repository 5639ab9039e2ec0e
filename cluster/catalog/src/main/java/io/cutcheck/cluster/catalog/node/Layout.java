package io.cutcheck.cluster.catalog.node;

import static io.cutcheck.cluster.common.FailureDomains.count;
import static io.cutcheck.cluster.common.FailureDomains.zones;

import io.cutcheck.cluster.catalog.Query;
import io.cutcheck.cluster.catalog.Rows;
import io.cutcheck.cluster.catalog.Table;
import io.cutcheck.cluster.catalog.Transaction;
import io.cutcheck.cluster.common.FailureDomains;
import io.cutcheck.cluster.common.Placed;
import java.net.URI;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.function.Function;
import java.util.stream.Stream;

/**
 * The machines and zones that the cluster has declared, and the rule by which copies are counted
 * against them. A worker declares its place by joining. That stands while it is down, until it
 * joins from another or is drained.
 *
 * @param samples a few of the declared nodes, on two machines and in two zones if they all are.
 *     Every upload reads this row, so it can't list them all
 */
public record Layout(List<Sample> samples) {
  public static final Layout NONE = new Layout(List.of());
  private static final Table<Layout> TABLE = new Table<>("layout", Layout.class);

  /** The place of a declared node. */
  public record Sample(String node, URI url, String zone, String machine, String address)
      implements Placed {
    static Sample of(NodeRow row) {
      return new Sample(row.id(), row.url(), row.zone(), row.machine(), row.address());
    }
  }

  /** Tells an operator why nothing is acknowledged, and the two ways out. */
  public record Shortfall() implements Query<String> {
    @Override
    public String read(Rows rows) {
      List<NodeRow> declared = declared(rows).toList();
      List<NodeRow> up = declared.stream().filter(NodeRow::up).toList();
      Layout layout = Layout.read(rows);
      List<String> elsewhere =
          declared.stream()
              .filter(node -> !node.up() && layout.isWidenedBy(node, up))
              .map(NodeRow::id)
              .toList();
      String rule =
          "a change needs copies on two machines, and in two zones if the cluster has two";
      return elsewhere.isEmpty()
          ? rule + ", and the second is still catching up"
          : rule
              + ", but only one is left. Start a node in another. If the others are gone for good,"
              + " run \"cutcheck cluster drain --server URL "
              + String.join(" ", elsewhere)
              + "\"";
    }
  }

  public static Layout read(Rows rows) {
    return TABLE.get(rows, "").orElse(NONE);
  }

  /** Whether the copies are on two machines and in two zones, as far as the cluster has two. */
  public boolean isSpannedBy(List<? extends Placed> copies) {
    return isSpannedBy(copies, List.of());
  }

  /** The same, where the zones of those other nodes count though they have no copy. */
  public boolean isSpannedBy(List<? extends Placed> copies, List<? extends Placed> excused) {
    List<Placed> zoned = Stream.<Placed>concat(copies.stream(), excused.stream()).toList();
    Function<Placed, String> machine = machinesWith(zoned);
    return count(copies, machine, 2) >= count(samples, machine, 2)
        && count(zoned, zones(machine), 2) >= count(samples, zones(machine), 2);
  }

  private boolean isWidenedBy(NodeRow node, List<NodeRow> up) {
    List<NodeRow> all = Stream.concat(up.stream(), Stream.of(node)).toList();
    Function<Placed, String> machine = machinesWith(all);
    return Stream.of(machine, zones(machine))
        .anyMatch(place -> count(all, place, 2) > count(up, place, 2));
  }

  private Function<Placed, String> machinesWith(List<? extends Placed> nodes) {
    return FailureDomains.machinesOf(Stream.concat(samples.stream(), nodes.stream()).toList());
  }

  /** After one node's row has changed. */
  static void note(Transaction tx, NodeRow node) {
    List<Sample> known = read(tx).samples;
    if (known.isEmpty() || known.stream().anyMatch(it -> it.node.equals(node.id()))) {
      derive(tx);
    } else if (isDeclared(node, DrainList.read(tx))) {
      write(tx, Stream.concat(known.stream(), Stream.of(Sample.of(node))).toList());
    }
  }

  /** From all nodes' rows and the drain list. */
  static void derive(Transaction tx) {
    write(tx, declared(tx).map(Sample::of).toList());
  }

  private static Stream<NodeRow> declared(Rows rows) {
    DrainList drain = DrainList.read(rows);
    return NodeRow.TABLE.values(rows).filter(node -> isDeclared(node, drain));
  }

  private static boolean isDeclared(NodeRow node, DrainList drain) {
    return node.works() && !drain.nodes().contains(node.id());
  }

  private static void write(Transaction tx, List<Sample> nodes) {
    Function<Placed, String> machine = FailureDomains.machinesOf(nodes);
    var layout =
        new Layout(
            Stream.concat(twoApart(nodes, machine), twoApart(nodes, zones(machine)))
                .distinct()
                .toList());
    if (!layout.equals(read(tx))) {
      TABLE.put(tx, layout, "");
    }
  }

  private static Stream<Sample> twoApart(List<Sample> nodes, Function<Placed, String> place) {
    var firstByPlace = new LinkedHashMap<String, Sample>();
    nodes.forEach(node -> firstByPlace.putIfAbsent(place.apply(node), node));
    return firstByPlace.values().stream().limit(2);
  }
}
