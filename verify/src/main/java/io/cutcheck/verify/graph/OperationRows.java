package io.cutcheck.verify.graph;

import io.cutcheck.query.ClockSkew;
import io.cutcheck.query.Expr;
import io.cutcheck.query.GraphNode;
import io.cutcheck.query.Tabular;
import io.cutcheck.verify.history.Invocation;
import io.cutcheck.verify.limits.CheckerLimitReached;
import io.cutcheck.verify.limits.CheckerLimits;
import io.cutcheck.verify.order.CutInterval;
import io.cutcheck.verify.run.Run;
import io.cutcheck.verify.witness.NodeNumbers;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.Map;
import java.util.function.BiConsumer;
import java.util.function.Predicate;

/**
 * The operations that the generators of a {@code not linearizable} yield at the full cut. Each is
 * there once, and a proof names it by its <em>place</em> when all are sorted by call, answer, name,
 * key and arguments.
 */
public final class OperationRows {
  private static final int STEPS_PER_ROW = 20;
  private static final int BATCH = 256;

  private final Run run;
  private final Tabular.Row[] shapes;
  private final NodeNumbers nodes;

  /** Each operation's words lie together: generator and key, call and answer, and its arguments. */
  private final LongArrayList words = new LongArrayList();

  private final int stride;

  /** By place, where its words start. */
  private final IntArrayList sorted;

  /** By an operation's name, which of its arguments are strings. */
  private final Map<String, boolean[]> areText = new HashMap<>();

  /** By generator, how many arguments it has. */
  private final int[] counts;

  private final boolean[] hasRows;
  private int answered;
  private boolean hasAnsweredStore;
  private boolean arePlain = true;

  public OperationRows(Tabular.NotLinearizable form, CheckScope asked) {
    // At the full cut, only "before" depends on the skew.
    CheckScope scope =
        form.contains(Expr.Before.class::isInstance)
            ? asked
            : new CheckScope(asked.joins(), ClockSkew.UNBOUNDED, asked.meter());
    this.run = scope.run();
    this.shapes = form.operations().toArray(Tabular.Row[]::new);
    this.nodes = new NodeNumbers(run);
    this.counts = Arrays.stream(shapes).mapToInt(it -> it.values().size()).toArray();
    this.stride = 2 + Arrays.stream(counts).max().orElse(0);
    this.hasRows = new boolean[shapes.length];
    EventRows local = new EventRows(run);
    for (int at = 0; at < shapes.length; at++) {
      if (local.takes(form.generators().get(at))) {
        addLocal(at, form.generators().get(at), local, scope);
      } else {
        join(at, form.generators().get(at), scope);
      }
    }
    local.list(scope.meter());
    this.sorted = sort(scope);
  }

  /** Whether listing them takes just one pass over the run. */
  public static boolean areLocal(Tabular.NotLinearizable form, Run run) {
    return form.generators().stream().allMatch(new EventRows(run)::takes);
  }

  private void addLocal(int number, Expr.Aggregate generator, EventRows local, CheckScope scope) {
    words.ensureCapacity(Math.min(run.events() / 2, CheckerLimits.MOST_ROWS / stride) * stride);
    int[] back =
        shapes[number].times().stream()
            .mapToInt(it -> it instanceof Expr.StateRef.Bound ? 0 : 1)
            .toArray();
    local.add(
        generator,
        (row, types, process, event) ->
            add(
                number,
                row,
                types,
                time(process, event - back[0]),
                back.length > 1 ? time(process, event - back[1]) : Invocation.UNANSWERED,
                scope));
  }

  private int time(int process, int event) {
    return event < run.first(process) ? ~process : event;
  }

  private void join(int number, Expr.Aggregate generator, CheckScope scope) {
    CheckScope.RowTimes states = scope.times();
    int times = shapes[number].parts().size();
    boolean isAnswered = shapes[number].times().size() > 1;
    BiConsumer<long[], boolean[]> action =
        (row, types) ->
            add(
                number,
                row,
                types,
                states.at(row, times),
                isAnswered ? states.at(row, times + 2) : Invocation.UNANSWERED,
                scope);
    if (CheckScope.isJoinable(generator)) {
      int[] full = CutInterval.whole(scope.order()).upper();
      scope
          .joins()
          .list(
              generator,
              new CutInterval(scope.order(), full, full),
              scope.meter(),
              row -> action.accept(row.values, row.areText));
    } else {
      scope.at(run.fullCut()).forEachRow(generator, action::accept);
    }
  }

  private void add(
      int number, long[] row, boolean[] types, int call, int answer, CheckScope scope) {
    Tabular.Row shape = shapes[number];
    Tabular.NodeExpr key = shape.nodes().get(0);
    int first = key.values().size();
    int count = counts[number];
    scope.meter().charge(STEPS_PER_ROW + first + count);
    if (words.size() > 5L * CheckerLimits.MOST_ROWS) {
      throw new CheckerLimitReached("there are too many operations for the checker");
    } else if (!hasRows[number] && count > 0) {
      areText.put(shape.name(), Arrays.copyOfRange(types, first, first + count));
    }
    hasRows[number] = true;
    words.add((long) number << Integer.SIZE | nodes.of(key, row, types, 0));
    words.add((long) call << Integer.SIZE | Integer.toUnsignedLong(answer));
    for (int at = 0; at < stride - 2; at++) {
      words.add(at < count ? row[first + at] : 0);
    }
  }

  private IntArrayList sort(CheckScope scope) {
    int times = run.processes() + run.events();
    Chains calledAt = new Chains(times, words.size() / stride);
    for (int start = 0, row = 0; start < words.size(); start += stride) {
      calledAt.add(run.processes() + call(start), row++);
    }
    IntArrayList all = new IntArrayList(words.size() / stride);
    IntArrayList together = new IntArrayList();
    for (int time = 0; time < times; time++) {
      for (int row = calledAt.first(time); row != Chains.END; row = calledAt.after(row)) {
        together.add(row * stride);
      }
      if (together.size() > 1) {
        scope.meter().charge((long) STEPS_PER_ROW * together.size());
        together.unstableSort(this::compare);
      }
      for (int at = 0; at < together.size(); at++) {
        if (at == 0 || compare(together.getInt(at - 1), together.getInt(at)) != 0) {
          all.add(together.getInt(at));
          note(together.getInt(at));
        }
      }
      together.clear();
    }
    return all;
  }

  private void note(int start) {
    Tabular.RowKind kind = shape(start).kind();
    int call = call(start);
    int answer = answer(start);
    arePlain &= kind != Tabular.RowKind.ENQUEUE || words.getLong(start + 2) != 0;
    if (answer != Invocation.UNANSWERED) {
      answered++;
      hasAnsweredStore |= kind == Tabular.RowKind.WRITE || kind == Tabular.RowKind.SWAP;
      arePlain &=
          answer >= 0
              && (call < 0 || call < answer && run.processOf(call) == run.processOf(answer));
    }
  }

  private int compare(int one, int other) {
    String name = shape(one).name();
    if (answer(one) != answer(other)) {
      return Integer.compare(answer(one), answer(other));
    } else if (!name.equals(shape(other).name())) {
      return name.compareTo(shape(other).name());
    } else if (key(one) != key(other)) {
      return nameOf(key(one)).compareTo(nameOf(key(other)));
    }
    long[] mine = operation(words.elements(), one).arguments();
    long[] theirs = operation(words.elements(), other).arguments();
    int at = Arrays.mismatch(mine, theirs);
    return at >= 0 && mine.length == theirs.length && areText.get(name)[at]
        ? run.text(mine[at]).compareTo(run.text(theirs[at]))
        : Arrays.compare(mine, theirs);
  }

  private Tabular.Row shape(int start) {
    return shapes[(int) (words.getLong(start) >> Integer.SIZE)];
  }

  private int key(int start) {
    return (int) words.getLong(start);
  }

  private int call(int start) {
    return (int) (words.getLong(start + 1) >> Integer.SIZE);
  }

  private int answer(int start) {
    return (int) words.getLong(start + 1);
  }

  int size() {
    return sorted.size();
  }

  int answered() {
    return answered;
  }

  /**
   * Passes on the operations at these places, whose keys are the numbers of nodes. They are fetched
   * in batches, so that the misses of the cache overlap.
   */
  boolean allMatch(int[] places, Predicate<Invocation> test) {
    long[] all = words.elements();
    long[] batch = new long[BATCH * stride];
    int[] starts = new int[BATCH];
    for (int done = 0; done < places.length; done += BATCH) {
      int count = Math.min(BATCH, places.length - done);
      for (int at = 0; at < count; at++) {
        starts[at] = sorted.getInt(places[done + at]);
      }
      for (int word = 0; word < stride; word++) {
        for (int at = 0; at < count; at++) {
          batch[at * stride + word] = all[starts[at] + word];
        }
      }
      for (int at = 0; at < count; at++) {
        if (!test.test(operation(batch, at * stride))) {
          return false;
        }
      }
    }
    return true;
  }

  private Invocation operation(long[] source, int start) {
    int number = (int) (source[start] >> Integer.SIZE);
    long[] arguments = new long[counts[number]];
    for (int at = 0; at < arguments.length; at++) {
      arguments[at] = source[start + 2 + at];
    }
    long times = source[start + 1];
    return new Invocation(
        shapes[number], (int) source[start], arguments, (int) (times >> Integer.SIZE), (int) times);
  }

  /** True only if they keep to the rules of the form, as far as that shows without any order. */
  boolean arePlainlyValid() {
    return arePlain
        && (hasAnsweredStore
            || Arrays.stream(shapes)
                .noneMatch(
                    it -> it.kind() == Tabular.RowKind.WRITE || it.kind() == Tabular.RowKind.SWAP));
  }

  int numberOf(GraphNode name) {
    return nodes.of(name);
  }

  GraphNode nameOf(int key) {
    return nodes.node(key);
  }

  /** Whether a register's values are strings. */
  boolean holdsText() {
    return areText.values().stream().anyMatch(it -> it[0]);
  }
}
