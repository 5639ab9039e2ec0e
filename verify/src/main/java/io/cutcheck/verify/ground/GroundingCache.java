package io.cutcheck.verify.ground;

import io.cutcheck.query.Expr;
import io.cutcheck.query.meter.Meter;
import io.cutcheck.verify.limits.MeteredCache;
import io.cutcheck.verify.run.Run;
import io.cutcheck.verify.term.GroundTerm;
import io.cutcheck.verify.term.StepFunctions;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.IntFunction;
import java.util.function.IntToLongFunction;

/** A run's values in the forms that grounding needs. Keep one for all of a run's questions. */
public final class GroundingCache {
  private final Run run;
  private final MeteredCache<String, GroundTerm[]> columns = new MeteredCache<>(12);
  private final MeteredCache<String, Optional<ChangesByKey>> maps = new MeteredCache<>(4);
  private final MeteredCache<String, List<IntArrayList>> messagesByAttribute =
      new MeteredCache<>(4);

  public GroundingCache(Run run) {
    this.run = run;
  }

  /** By process, what a variable, a property or a map's size is, as a function of the state. */
  GroundTerm[] column(Expr read, Meter meter) {
    return switch (read) {
      case Expr.VariableOf it ->
          assigned("variable " + it.variable(), p -> run.assignments(it.variable(), p), meter);
      case Expr.MapSize it ->
          assigned("size " + it.map().map(), run.map(it.map().map()).orElseThrow()::sizes, meter);
      default -> throw new IllegalArgumentException("not a column: " + read);
    };
  }

  private GroundTerm[] assigned(String name, IntFunction<Run.Assignments> source, Meter meter) {
    return columns.get(
        name,
        meter,
        own -> {
          StepFunctions pieces = new StepFunctions();
          GroundTerm[] terms = new GroundTerm[run.processes()];
          for (int process = 0; process < terms.length; process++) {
            Run.Assignments assignments = source.apply(process);
            own.charge(assignments.size());
            copy(assignments, pieces);
            terms[process] = pieces.build(process);
          }
          return terms;
        });
  }

  private static void copy(Run.Assignments assignments, StepFunctions pieces) {
    for (int i = 0, size = assignments.size(); i < size; i++) {
      pieces.change(assignments.state(i), assignments.value(i));
    }
  }

  Optional<ChangesByKey> map(String name, Meter meter) {
    return maps.get(
        name, meter, own -> run.map(name).map(it -> new ChangesByKey(it, run.processes(), own)));
  }

  /** Names a field or a part of the envelope, whichever message it is read from. */
  static String attributeName(Expr read) {
    return read instanceof Expr.FieldOf field
        ? "field " + field.field()
        : ((Expr.EnvelopeOf) read).part().name();
  }

  /** Reads a field, or a part of the envelope, from a message. */
  IntToLongFunction attribute(Expr read) {
    if (read instanceof Expr.FieldOf field) {
      return run.field(field.field());
    }
    long[] names = run.names().stream().mapToLong(run::code).toArray();
    return switch (((Expr.EnvelopeOf) read).part()) {
      case SRC -> message -> names[run.processOf(run.send(message))];
      case DST -> message -> names[run.destination(message)];
      case LOST -> message -> run.receive(message) == Run.LOST ? 1 : 0;
      case DELIVERIES -> run::deliveries;
    };
  }

  /** All messages, in groups that agree on an attribute. Shared: only read them. */
  List<IntArrayList> messagesBy(Expr read, Meter meter) {
    return messagesByAttribute.get(
        attributeName(read), meter, own -> divide(List.of(allMessages()), attribute(read), own));
  }

  IntArrayList allMessages() {
    int[] all = new int[run.messages()];
    for (int message = 0; message < all.length; message++) {
      all[message] = message;
    }
    return IntArrayList.wrap(all);
  }

  /** Divides each group into groups that agree on the attribute. */
  static List<IntArrayList> divide(
      List<IntArrayList> groups, IntToLongFunction attribute, Meter meter) {
    List<IntArrayList> divided = new ArrayList<>();
    for (IntArrayList group : groups) {
      meter.charge(10 + 4L * group.size());
      var byValue = new Long2ObjectOpenHashMap<IntArrayList>(4, 0.5f);
      for (int i = 0; i < group.size(); i++) {
        int message = group.getInt(i);
        long value = attribute.applyAsLong(message);
        IntArrayList alike = byValue.get(value);
        if (alike == null) {
          byValue.put(value, alike = new IntArrayList(2));
          divided.add(alike);
        }
        alike.add(message);
      }
    }
    return divided;
  }
}
