package io.cutcheck.detect.history;

import io.cutcheck.detect.loops.EventScan;
import io.cutcheck.query.Json;
import io.cutcheck.query.Model;
import io.cutcheck.query.Surrogates;
import io.cutcheck.query.Tabular;
import io.cutcheck.query.Tabular.RowKind;
import io.cutcheck.trace.ValueType;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.function.LongFunction;
import java.util.function.ToLongFunction;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/**
 * The rows that the generators of a {@code not linearizable} yield, as columns. A call or an answer
 * is an event, or for a state 0 the complement of its process. A string is its code, and the zero
 * of each type is 0.
 */
public final class Operations {
  public static final int UNANSWERED = Integer.MIN_VALUE;

  final LongFunction<String> texts;
  final ToLongFunction<String> codes;

  private final Optional<Model> model;
  private final Tabular.Row[] shapes;
  private final RowKind[] kinds;

  /** By generator and argument. */
  private final boolean[][] areText;

  private final int width;
  private final IntArrayList generators = new IntArrayList();
  private final IntArrayList keys = new IntArrayList();
  private final IntArrayList calls = new IntArrayList();
  private final IntArrayList answers = new IntArrayList();
  private final LongArrayList arguments = new LongArrayList();

  public Operations(
      Tabular.NotLinearizable form, LongFunction<String> texts, ToLongFunction<String> codes) {
    // Several keys may be searched at once.
    this.texts =
        code -> {
          synchronized (this) {
            return texts.apply(code);
          }
        };
    this.codes =
        text -> {
          synchronized (this) {
            return codes.applyAsLong(text);
          }
        };
    this.model = form.models().stream().findFirst();
    this.shapes = form.operations().toArray(Tabular.Row[]::new);
    this.kinds = form.operations().stream().map(Tabular.Row::kind).toArray(RowKind[]::new);
    this.width = form.operations().stream().mapToInt(it -> it.values().size()).max().orElse(0);
    this.areText = new boolean[shapes.length][width];
  }

  /** Where a row has more room than arguments, the rest is 0. */
  public int width() {
    return width;
  }

  public void add(int generator, int key, long[] values, boolean[] types, int call, int answer) {
    if (generators.isEmpty() || generators.topInt() != generator) {
      areText[generator] = types.clone();
    }
    generators.add(generator);
    keys.add(key);
    calls.add(call);
    answers.add(answer);
    for (long value : values) {
      arguments.add(value);
    }
  }

  /** The last parts of these rows are their arguments. */
  public void addAll(EventScan.Rows some, int[] ofKeys, int[] ofCalls, int[] ofAnswers) {
    int start = size();
    int count = shapes[some.generator].values().size();
    int first = some.values.length - count;
    System.arraycopy(some.areText, first, areText[some.generator], 0, count);
    generators.size(start + some.count);
    Arrays.fill(generators.elements(), start, start + some.count, some.generator);
    keys.addElements(start, ofKeys, 0, some.count);
    calls.addElements(start, ofCalls, 0, some.count);
    answers.addElements(start, ofAnswers, 0, some.count);
    arguments.size(size() * width);
    long[] all = arguments.elements();
    for (int place = 0; place < count; place++) {
      long[] values = some.values[first + place];
      for (int row = 0; row < some.count; row++) {
        all[(start + row) * width + place] = values[row];
      }
    }
  }

  /** Makes room for so many. */
  public void expect(int count) {
    List.of(generators, keys, calls, answers).forEach(it -> it.ensureCapacity(count));
    arguments.ensureCapacity(count * width);
  }

  public int size() {
    return keys.size();
  }

  public Tabular.Row shape(int operation) {
    return shapes[generators.getInt(operation)];
  }

  public RowKind kind(int operation) {
    return kinds[generators.getInt(operation)];
  }

  public int key(int operation) {
    return keys.getInt(operation);
  }

  public int call(int operation) {
    return calls.getInt(operation);
  }

  public int answer(int operation) {
    return answers.getInt(operation);
  }

  public boolean isAnswered(int operation) {
    return answers.getInt(operation) != UNANSWERED;
  }

  public long argument(int operation, int place) {
    return arguments.getLong(operation * width + place);
  }

  Optional<Model> model() {
    return model;
  }

  double largestArgument() {
    return arguments.longStream().mapToDouble(it -> Math.abs((double) it)).max().orElse(0);
  }

  /** What an operation of a register finds or stores; for a swap, the latter. */
  public long value(int operation) {
    return argument(operation, kind(operation) == RowKind.SWAP ? 1 : 0);
  }

  public boolean isText(int operation, int place) {
    return areText[generators.getInt(operation)][place];
  }

  /** Orders two operations by their arguments, which are of the same types. */
  public int compareArguments(int one, int other) {
    for (int place = 0; place < width; place++) {
      long mine = argument(one, place);
      long theirs = argument(other, place);
      if (mine != theirs) {
        return isText(one, place)
            ? texts.apply(mine).compareTo(texts.apply(theirs))
            : Long.compare(mine, theirs);
      }
    }
    return 0;
  }

  /** As a query would spell it. */
  public String spell(long value, ValueType type) {
    return switch (type) {
      case STRING -> Json.quote(Surrogates.shorten(texts.apply(value), 80));
      case BOOLEAN -> Boolean.toString(value != 0);
      case INTEGER -> Long.toString(value);
    };
  }

  /** A value of the type of an argument. */
  public String spell(long value, int operation, int place) {
    return spell(value, isText(operation, place) ? ValueType.STRING : ValueType.INTEGER);
  }

  /** Its name and arguments, as in {@code swap(1, 2)}. */
  String describe(int operation) {
    return IntStream.range(0, shape(operation).values().size())
        .mapToObj(place -> spell(argument(operation, place), operation, place))
        .collect(Collectors.joining(", ", shape(operation).name() + "(", ")"));
  }

  /** For these operations of one key, which it knows by their places in the array. */
  Machine machine(int[] ofKey) {
    if (model.isPresent()) {
      return new ModelMachine(model.get(), this, ofKey);
    } else if (kinds[0].isOfQueue()) {
      return new QueueMachine(this, ofKey);
    }
    return List.of(kinds).contains(RowKind.APPEND)
        ? new TextMachine(this, ofKey)
        : new RegisterMachine(this, ofKey);
  }
}
