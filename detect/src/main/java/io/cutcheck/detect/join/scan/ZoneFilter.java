package io.cutcheck.detect.join.scan;

import io.cutcheck.detect.join.algebra.Scalar;
import io.cutcheck.detect.join.algebra.Scalar.StateAttribute;
import io.cutcheck.detect.join.algebra.ScalarOperator;
import io.cutcheck.detect.join.algebra.Scalars;
import io.cutcheck.detect.join.interval.Batch;
import io.cutcheck.detect.join.interval.Node;
import io.cutcheck.detect.join.interval.OperatorNode;
import io.cutcheck.query.Lists;
import io.cutcheck.trace.ValueType;
import it.unimi.dsi.fastutil.longs.LongArrays;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/**
 * A join's conditions, restated for many rows of a table at once: each part that reads only the row
 * is replaced by its least and greatest value in a <em>zone</em>, a set of those rows. No operator
 * has code of its own for this, since they all work on intervals anyway.
 */
final class ZoneFilter {
  /** The bounds of one part, by zone. */
  private final class Summary extends Node {
    private final Node ofRow;

    /** Two for each zone: the least, and the greatest. */
    private long[] ends = new long[0];

    Summary(Node ofRow) {
      super(false);
      this.ofRow = ofRow;
    }

    @Override
    public void evaluate(Batch batch) {
      for (int row = 0; row < batch.size(); row++) {
        low[row] = ends[2 * zones[row]];
        high[row] = ends[2 * zones[row] + 1];
      }
    }

    void include(int zone, long min, long max) {
      ends[2 * zone] = Math.min(ends[2 * zone], min);
      ends[2 * zone + 1] = Math.max(ends[2 * zone + 1], max);
    }

    void addEmptyZones(int first, int end) {
      ends = LongArrays.grow(ends, 2 * end);
      for (int zone = first; zone < end; zone++) {
        ends[2 * zone] = Long.MAX_VALUE;
        ends[2 * zone + 1] = Long.MIN_VALUE;
      }
    }
  }

  /** A part that reads only the case. It is evaluated once, however many zones the case meets. */
  private final class Known extends Node {
    private final Node ofCase;

    Known(Node ofCase) {
      super(ofCase.isExact());
      this.ofCase = ofCase;
    }

    @Override
    public void evaluate(Batch batch) {
      for (int row = 0; row < batch.size(); row++) {
        low[row] = ofCase.low[caseOfRow[row]];
        high[row] = ofCase.high[caseOfRow[row]];
      }
    }
  }

  private final Scope outer;
  private final Table table;
  private final List<Scalar> tests;
  private final Map<Object, Summary> summaries = new LinkedHashMap<>();
  private final List<Node> ofCases = new ArrayList<>();
  private final Batch meetings = new Batch();
  private final boolean confirms;
  private final Node test;
  private final int cost;

  private final RowValues values;
  private int[] caseOfRow;
  private int[] zones;
  private int zoneCount;

  ZoneFilter(Scope outer, AccessPath path) {
    this(outer, new RowValues(path, Optional.empty()), false);
  }

  /** Only if it {@code confirms} does it take any trouble over {@link #admitsAll}. */
  ZoneFilter(Scope outer, RowValues values, boolean confirms) {
    this.values = values;
    this.tests = values.tests;
    this.confirms = confirms || Lists.any(tests, ZoneFilter::deniesOrder);
    this.outer = outer;
    this.table = values.table;
    this.test = compile(Scalars.and(tests), null);
    this.cost = Scope.costOf(Scalars.and(tests));
  }

  /** Then a zone is dropped where its rows are surely in order. */
  private static boolean deniesOrder(Scalar test) {
    return Scalars.contains(
        test,
        it ->
            it instanceof Scalar.Apply not
                && not.operator() == ScalarOperator.NOT
                && not.operands().getFirst() instanceof Scalar.HappensBefore);
  }

  /**
   * For a self-join: a test that knows of each case only that it is a row of the same zone. Ask for
   * it before any zone is added.
   */
  Node testWithin(Table cases) {
    return compile(Scalars.and(tests), cases);
  }

  /** Adds so many zones with no rows, and returns the number of the first. */
  int addZones(int count) {
    zoneCount += count;
    summaries.values().forEach(summary -> summary.addEmptyZones(zoneCount - count, zoneCount));
    return zoneCount - count;
  }

  /** Gives a new filter so many zones, and adds each of the table's rows to its own. */
  void summariseAll(int[] zoneOfRow, int count) {
    addZones(count);
    int[] own = new int[Batch.CAPACITY];
    for (int start = 0; start < table.size(); start += Batch.CAPACITY) {
      Batch rows = table.rowsFrom(start);
      System.arraycopy(zoneOfRow, start, own, 0, rows.size());
      summarise(rows, own);
    }
  }

  /** By zone, whether it passes a {@linkplain #testWithin test within} itself. */
  boolean[] admitted(Node within) {
    boolean[] admitted = new boolean[zoneCount];
    int[] some = new int[Batch.CAPACITY];
    for (int start = 0; start < zoneCount; start += Batch.CAPACITY) {
      int count = Math.min(Batch.CAPACITY, zoneCount - start);
      for (int i = 0; i < count; i++) {
        some[i] = start + i;
      }
      long[] passes = admits(within, Batch.ALL_ROWS, some, count);
      for (int i = 0; i < count; i++) {
        admitted[start + i] = passes[i] != 0;
      }
    }
    return admitted;
  }

  /** Adds each of a batch of the table's rows to its zone. */
  void summarise(Batch rows, int[] zoneOfRow) {
    for (Summary summary : summaries.values()) {
      summary.ofRow.evaluate(rows);
      for (int row = 0; row < rows.size(); row++) {
        summary.include(zoneOfRow[row], summary.ofRow.low[row], summary.ofRow.high[row]);
      }
    }
    outer.context.meter.charge(3L * summaries.size() * rows.size());
  }

  /** Fills the inner zones of a tree, in which node n has the children 2n and 2n + 1. */
  void mergeUpwards(int firstZone, int leaves) {
    for (Summary summary : summaries.values()) {
      for (int node = 2 * leaves - 1; node > 1; node--) {
        int zone = firstZone + node;
        summary.include(firstZone + node / 2, summary.ends[2 * zone], summary.ends[2 * zone + 1]);
      }
    }
  }

  /** Takes the cases that are to meet zones. */
  void load(Batch cases) {
    ofCases.forEach(node -> node.evaluate(cases));
  }

  /** For some of those: 0 if no row of the zone can meet the conditions, and otherwise 1. */
  long[] admits(int[] cases, int[] theirZones, int count) {
    return admits(test, cases, theirZones, count);
  }

  /** Just after that: whether all rows of the case's zone meet them. */
  boolean admitsAll(int row) {
    return test.low[row] != 0;
  }

  private long[] admits(Node tested, int[] cases, int[] theirZones, int count) {
    outer.context.meter.charge(Filter.STEPS_PER_BATCH + (long) cost * count);
    caseOfRow = cases;
    zones = theirZones;
    meetings.setSize(count);
    tested.evaluate(meetings);
    return tested.high;
  }

  /** {@code cases} is the table whose rows the cases are, or null if each case is known. */
  private Node compile(Scalar scalar, Table cases) {
    if (scalar instanceof Scalar.Literal) {
      return outer.compile(scalar);
    }
    if (cases == null && values.isOfCase(scalar)) {
      ofCases.add(outer.compile(scalar));
      return new Known(ofCases.getLast());
    }
    if (table.determines(scalar)) {
      return summaryOf(scalar, table);
    }
    if (values.isOfPartners(scalar)) {
      return summaries.computeIfAbsent(scalar, _ -> new Summary(values.compile(scalar)));
    }
    if (cases != null && cases.determines(scalar)) {
      return summaryOf(scalar, cases);
    }
    return switch (scalar) {
      case Scalar.Apply apply ->
          new OperatorNode(
              apply.operator(), apply.operands().stream().map(it -> compile(it, cases)).toList());
      case Scalar.HappensBefore it -> before(it, cases);
      case Scalar.OfEntry entry when entry.presence() || entry.map().type() == ValueType.BOOLEAN ->
          Node.fixed(0, 1);
      case Scalar.AtFullCut _ -> Node.fixed(0, 1);
      default -> Node.fixed(Long.MIN_VALUE, Long.MAX_VALUE);
    };
  }

  private Summary summaryOf(Scalar scalar, Table owner) {
    Scope scope = table.scope.withAliases(owner.names(), table.names());
    return summaries.computeIfAbsent(
        owner.shapeOf(scalar), _ -> new Summary(scope.compile(scalar)));
  }

  /** False unless their ranks are in order, and then true if the timeline parts the two. */
  private Node before(Scalar.HappensBefore it, Table cases) {
    Node apart =
        confirms
            ? compile(less(it, StateAttribute.LAST_TICK, StateAttribute.FIRST_TICK), cases)
            : null;
    Node inOrder = compile(less(it, StateAttribute.RANK, StateAttribute.RANK), cases);
    Node ifInOrder =
        apart == null
            ? Node.fixed(0, 1)
            : new OperatorNode(ScalarOperator.OR, List.of(apart, Node.fixed(0, 1)));
    return new OperatorNode(ScalarOperator.AND, List.of(inOrder, ifInOrder));
  }

  private static Scalar less(Scalar.HappensBefore it, StateAttribute first, StateAttribute second) {
    return Scalars.apply(
        ScalarOperator.LESS,
        new Scalar.OfState(it.earlier(), first, null),
        new Scalar.OfState(it.later(), second, null));
  }
}
