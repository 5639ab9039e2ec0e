package io.cutcheck.detect.join.scan;

import io.cutcheck.detect.join.algebra.BoundName;
import io.cutcheck.detect.join.algebra.ConjunctiveQuery;
import io.cutcheck.detect.join.algebra.Scalar;
import io.cutcheck.detect.join.algebra.Scalars;
import io.cutcheck.detect.join.algebra.Selection;
import io.cutcheck.detect.join.interval.Batch;
import io.cutcheck.detect.join.interval.Node;
import io.cutcheck.trace.Events;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.IntBinaryOperator;
import java.util.stream.Stream;

/**
 * Lists all the matches of a {@link Selection}, and stands for each in turn. A match is a case in
 * which every condition is true and every column has one value. So a generator yields that row at
 * the consistent cuts in all of the match's windows, of which there may be none; and it yields
 * nothing else. A row may come more than once.
 */
public final class RowCursor {
  private final Selection selection;
  private final Scope scope;
  private final List<Node> columns;
  private Batch batch;
  private int row;

  private RowCursor(Selection selection, Scope scope) {
    this.selection = selection;
    this.scope = scope;
    this.columns = scope.compile(selection.columns());
  }

  /** False if a row depends on too much of the cut, so that only some were listed. */
  public static boolean list(
      Selection selection,
      ConjunctiveQuery query,
      JoinContext context,
      Consumer<RowCursor> action) {
    Set<BoundName> named = query.namedProcesses();
    selection.columns().forEach(column -> named.addAll(Scalars.freeNames(column)));
    query.names().forEach(named::remove);
    Scope scope = Scope.of(context, Stream.concat(named.stream(), query.names().stream()).toList());
    try {
      new RowCursor(selection, scope).run(query, JoinExecution.firstCase(named, scope), action);
      return true;
    } catch (JoinAbandoned _) {
      return false;
    }
  }

  private void run(ConjunctiveQuery query, Batch start, Consumer<RowCursor> action) {
    Matches none = new Matches(scope, query.names(), 0);
    Pipeline pipeline = new Pipeline(scope, query.names(), query.conditions(), query.conditions());
    List<Scalar> conditions = pipeline.remainingConditions();
    Narrowing narrowing =
        new Narrowing(
            scope, conditions.stream().filter(it -> !Scalars.hasAggregate(it)).toList(), none);
    int cost = selection.columns().stream().mapToInt(Scope::costOf).sum();
    Halving.Sink sink =
        (decided, rows, count) -> {
          scope.context.meter.charge((long) cost * count);
          batch = decided;
          for (int i = 0; i < count; i++) {
            row = rows[i];
            action.accept(this);
          }
        };
    Stage onSchedule =
        cases -> {
          none.dropCasesOffSchedule(cases);
          narrowing.push(cases);
        };
    var goal =
        new Halving.Goal(
            scope.context.fixedMessages.isEmpty() ? narrowing : onSchedule,
            new Filter(scope, conditions),
            true,
            columns,
            Halving.PARTS);
    pipeline.asJoin(none, new Halving(scope, goal, sink)).push(start);
  }

  public long value(int column) {
    return columns.get(column).low[row];
  }

  public boolean isText(int column) {
    return selection.areText().get(column);
  }

  /**
   * Fills the lists with the events that the match's cuts must have, and those that they must lack;
   * at most one on each process.
   */
  public void limits(Events events, IntArrayList needed, IntArrayList excluded) {
    needed.clear();
    excluded.clear();
    for (int window : batch.windows()) {
      int process = batch.column(window)[row];
      int from = batch.column(window + 1)[row];
      int to = batch.column(window + 2)[row];
      if (from > 0) {
        tighten(needed, events, events.event(process, from), Math::max);
      }
      if (to < events.countOf(process)) {
        tighten(excluded, events, events.event(process, to + 1), Math::min);
      }
    }
  }

  private static void tighten(
      IntArrayList list, Events events, int event, IntBinaryOperator tighter) {
    for (int at = 0; at < list.size(); at++) {
      if (events.processOf(list.getInt(at)) == events.processOf(event)) {
        list.set(at, tighter.applyAsInt(list.getInt(at), event));
        return;
      }
    }
    list.add(event);
  }

  /** Adds two numbers for each name of the clauses, as a {@link Binding} has them. */
  public void addMembers(IntArrayList members) {
    for (BoundName name : selection.names()) {
      int slot = scope.slotOf(name);
      members.add(batch.column(slot)[row]);
      members.add(name.sort() == BoundName.Sort.PAST_STATE ? batch.column(slot + 1)[row] : 0);
    }
  }
}
