package io.cutcheck.verify.plain;

import io.cutcheck.query.Expr;
import io.cutcheck.verify.run.Run;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.longs.Long2ObjectLinkedOpenHashMap;
import java.util.ArrayList;
import java.util.List;
import java.util.function.IntToLongFunction;

/**
 * Groups the messages that an aggregate can't tell apart, so that its body is worked out once a
 * group. That is what keeps an aggregate over a million messages, inside one over processes, cheap.
 */
public final class Alike {
  private Alike() {}

  /** The groups, none of them empty, each in the order given. */
  public static List<IntArrayList> groups(
      Run run, Expr.Aggregate aggregate, IntArrayList messages) {
    String name = Reads.bound(aggregate.domain()).getFirst();
    List<IntArrayList> groups = messages.isEmpty() ? List.of() : List.of(messages);
    for (Reads.Read read : Reads.inside(aggregate).toList()) {
      if (read.name().equals(name)) {
        groups = divide(groups, attribute(run, read.leaf()));
      }
    }
    return groups;
  }

  /** Reads a field, or a part of the envelope, from a message. */
  public static IntToLongFunction attribute(Run run, Expr leaf) {
    if (leaf instanceof Expr.FieldOf field) {
      return run.field(field.field());
    }
    long[] names = run.names().stream().mapToLong(run::code).toArray();
    return switch (((Expr.EnvelopeOf) leaf).part()) {
      case SRC -> message -> names[run.processOf(run.send(message))];
      case DST -> message -> names[run.destination(message)];
      case LOST -> message -> run.receive(message) == Run.LOST ? 1 : 0;
      default -> throw new UnsupportedOperationException("a form of 2.0");
    };
  }

  private static List<IntArrayList> divide(List<IntArrayList> groups, IntToLongFunction attribute) {
    List<IntArrayList> divided = new ArrayList<>();
    for (IntArrayList group : groups) {
      var byValue = new Long2ObjectLinkedOpenHashMap<IntArrayList>(2);
      for (int i = 0; i < group.size(); i++) {
        int message = group.getInt(i);
        byValue
            .computeIfAbsent(attribute.applyAsLong(message), _ -> new IntArrayList(1))
            .add(message);
      }
      divided.addAll(byValue.values());
    }
    return divided;
  }
}
