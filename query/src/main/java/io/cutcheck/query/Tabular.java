package io.cutcheck.query;

import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;

/**
 * The forms that are about the rows which <em>generators</em> yield: a graph's edges, a register's
 * operations, or bindings. A generator is kept as the {@code any} of its {@link Row}, so that its
 * names, filters and reads are checked like any other aggregate's. Engine and checker each take
 * these forms out in one package, and their other parts never meet one.
 */
public sealed interface Tabular extends Expr {
  /** Its {@link #children}. */
  List<Expr> parts();

  /** Its {@link #mapChildren}. A row must stay a row, and a generator an aggregate. */
  Tabular mapParts(UnaryOperator<Expr> change);

  /** What a row is. */
  enum RowKind {
    /**
     * Also what is no operation: the node of a {@code distinct}, or the values of a derived map's
     * generator or of {@code select}.
     */
    EDGE,
    WRITE,
    SWAP,
    READ,
    DIFFERS,
    APPEND,
    ENQUEUE,
    DEQUEUE,
    /** Of a {@link Model}. */
    STEP;

    public boolean isOfQueue() {
      return this == ENQUEUE || this == DEQUEUE;
    }
  }

  /** A node or a register's key, as it is written: one value, or a flat tuple of values. */
  record NodeExpr(List<Expr> values, boolean isTuple) {}

  /**
   * What a generator yields. As an expression it is true.
   *
   * @param nodes an edge's two ends, or an operation's key
   * @param name an operation's, as it is written: "swap", or "lock.acquire"
   * @param values an operation's arguments
   * @param times an operation's call, and then its answer if it has one
   */
  record Row(
      RowKind kind,
      String name,
      List<NodeExpr> nodes,
      List<Expr> values,
      List<Expr.StateRef> times,
      Span span)
      implements Tabular {
    /** One that is no operation, and so has no name. */
    public Row(
        RowKind kind,
        List<NodeExpr> nodes,
        List<Expr> values,
        List<Expr.StateRef> times,
        Span span) {
      this(kind, "", nodes, values, times, span);
    }

    @Override
    public List<Expr> parts() {
      return Stream.concat(nodes.stream().flatMap(it -> it.values.stream()), values.stream())
          .toList();
    }

    @Override
    public Row mapParts(UnaryOperator<Expr> change) {
      return new Row(
          kind,
          name,
          nodes.stream()
              .map(it -> new NodeExpr(it.values.stream().map(change).toList(), it.isTuple))
              .toList(),
          values.stream().map(change).toList(),
          times,
          span);
    }

    /** Whether it is a swap that may also find the value which it stores. */
    public boolean ensures() {
      return name.equals("ensure");
    }

    /** Its parts, and then the process's name and the number of each of its states. */
    public List<Expr> columns() {
      List<Expr> columns = new ArrayList<>(parts());
      for (Expr.StateRef state : times) {
        columns.add(new Expr.NameOf(state, span));
        columns.add(new Expr.StateProperty(state, Expr.Property.SEQ, span));
      }
      return columns;
    }
  }

  /** {@code cycle(G, ...)}; or, with ends, {@code reaches(a, b, G, ...)}. */
  record Graph(Optional<Row> ends, List<Expr.Aggregate> generators, Span span) implements Tabular {
    @Override
    public List<Expr> parts() {
      return Stream.<Expr>concat(ends.stream(), generators.stream()).toList();
    }

    @Override
    public Graph mapParts(UnaryOperator<Expr> change) {
      return new Graph(ends.map(it -> (Row) change.apply(it)), mapAll(generators, change), span);
    }

    /** Whether its edges depend on the cut alone, and on no name from outside. */
    public boolean hasOwnEdges() {
      return generators.stream().allMatch(it -> UnboundNames.of(it).isEmpty());
    }

    /** Whether it has its own edges, and its ends, if any, are literals. */
    public boolean standsAlone() {
      return hasOwnEdges()
          && ends.stream()
              .flatMap(it -> it.parts().stream())
              .allMatch(
                  it -> it instanceof Expr.IntegerLiteral || it instanceof Expr.StringLiteral);
    }
  }

  /**
   * {@code not linearizable(G, ...)}, which is a whole predicate.
   *
   * @param models those whose steps it names. If it fits a run, there is at most one
   */
  record NotLinearizable(List<Expr.Aggregate> generators, List<Model> models, Span span)
      implements Tabular {
    /** What each generator yields. */
    public List<Row> operations() {
      return Lists.map(generators, it -> (Row) it.body());
    }

    @Override
    public List<Expr> parts() {
      return List.copyOf(generators);
    }

    @Override
    public NotLinearizable mapParts(UnaryOperator<Expr> change) {
      return new NotLinearizable(mapAll(generators, change), models, span);
    }
  }

  /**
   * {@code for ...: definitely P}, a whole query, as the clauses and the body of an {@code all}.
   */
  record ForEach(Expr.Aggregate bindings, Span span) implements Tabular {
    @Override
    public List<Expr> parts() {
      return List.of(bindings);
    }

    @Override
    public ForEach mapParts(UnaryOperator<Expr> change) {
      return new ForEach((Expr.Aggregate) change.apply(bindings), span);
    }
  }

  /** An integer that is worked out from all that one generator yields. */
  sealed interface Statistic extends Tabular {
    Expr.Aggregate generator();

    /** What is yielded: one value, or those of a tuple. */
    List<Expr> values();

    @Override
    default List<Expr> parts() {
      return List.of(generator());
    }
  }

  /** {@code distinct(G)}. The row of its generator has one node. */
  record Distinct(Expr.Aggregate generator, Span span) implements Statistic {
    @Override
    public List<Expr> values() {
      return generator.body().children();
    }

    @Override
    public Distinct mapParts(UnaryOperator<Expr> change) {
      return new Distinct((Expr.Aggregate) change.apply(generator), span);
    }
  }

  /** {@code percentile(Q, G)}. Its generator is kept as the {@code max} of what it yields. */
  record Percentile(int percent, Expr.Aggregate generator, Span span) implements Statistic {
    @Override
    public List<Expr> values() {
      return List.of(generator.body());
    }

    @Override
    public Percentile mapParts(UnaryOperator<Expr> change) {
      return new Percentile(percent, (Expr.Aggregate) change.apply(generator), span);
    }
  }

  /** For a part of the program that no such form may reach. */
  default IllegalArgumentException misplaced() {
    return new IllegalArgumentException("a form with generators was not taken out, at " + span());
  }

  private static List<Expr.Aggregate> mapAll(
      List<Expr.Aggregate> generators, UnaryOperator<Expr> change) {
    return generators.stream().map(it -> (Expr.Aggregate) change.apply(it)).toList();
  }
}
