package io.cutcheck.detect.join.algebra;

import io.cutcheck.query.Lists;
import io.cutcheck.trace.Field;
import io.cutcheck.trace.MapVariable;
import java.util.Arrays;
import java.util.List;

/** An expression with an integer value, given a cut and a member for each of its free names. */
public sealed interface Scalar {

  /** The expressions directly inside this one. */
  default List<Scalar> operands() {
    return List.of();
  }

  /** The states that this node itself reads. */
  default List<StateTerm> states() {
    return List.of();
  }

  record Literal(long value) implements Scalar {
    public static final Scalar FALSE = new Literal(0);
    public static final Scalar TRUE = new Literal(1);
  }

  record Apply(ScalarOperator operator, List<Scalar> operands) implements Scalar {}

  /** {@code variable} is the name of the variable or map, where the attribute has one. */
  record OfState(StateTerm state, StateAttribute attribute, String variable) implements Scalar {
    @Override
    public List<StateTerm> states() {
      return List.of(state);
    }
  }

  /** {@code field} is null unless that is the attribute. */
  record OfMessage(BoundName message, MessageAttribute attribute, Field field) implements Scalar {}

  /** A key's integer, or the code of its text. */
  record OfKey(BoundName key, boolean asText) implements Scalar {}

  /** The number that a key has in a map, or a negative one if the map never has it. */
  record KeyNumber(MapVariable map, Scalar key, boolean keyIsText) implements Scalar {
    @Override
    public List<Scalar> operands() {
      return List.of(key);
    }
  }

  /** A map's value at a key or, with {@code presence}, whether it has the key. */
  record OfEntry(StateTerm state, MapVariable map, Scalar key, boolean keyIsText, boolean presence)
      implements Scalar {
    @Override
    public List<Scalar> operands() {
      return List.of(key);
    }

    @Override
    public List<StateTerm> states() {
      return List.of(state);
    }

    /** The same entry's presence, or else its value. */
    public OfEntry reading(boolean itsPresence) {
      return new OfEntry(state, map, key, keyIsText, itsPresence);
    }

    /** Whether both read the same entry of the same state. */
    public boolean isSameEntry(OfEntry other) {
      return state.equals(other.state)
          && map == other.map
          && key.equals(other.key)
          && keyIsText == other.keyIsText;
    }
  }

  record HappensBefore(StateTerm earlier, StateTerm later) implements Scalar {
    @Override
    public List<StateTerm> states() {
      return List.of(earlier, later);
    }
  }

  /**
   * An aggregate over a process's states up to and including one of them. It has one name, and
   * reads nothing else, so it is a value of that state like a variable.
   */
  record Running(StateTerm state, Reduce reduce) implements Scalar {
    @Override
    public List<StateTerm> states() {
      return List.of(state);
    }
  }

  record AtFullCut() implements Scalar {}

  /** Combines the body's values for all members of the names that meet the conditions. */
  record Reduce(Reduction reduction, List<BoundName> names, List<Scalar> conditions, Scalar body)
      implements Scalar {
    @Override
    public List<Scalar> operands() {
      return Lists.concat(conditions, List.of(body));
    }

    /**
     * Without the names of processes that only lead to their histories. Each state has just one.
     */
    public Reduce withoutIdleProcesses() {
      for (BoundName name : names) {
        List<Scalar> uses = Lists.filter(operands(), it -> Scalars.freeNames(it).contains(name));
        for (BoundName past : names) {
          Scalar link =
              Scalars.apply(
                  ScalarOperator.EQUAL,
                  Scalars.nameOf(StateTerm.of(past)),
                  Scalars.nameOf(StateTerm.of(name)));
          if (name.sort() == BoundName.Sort.CURRENT_STATE
              && past.sort() == BoundName.Sort.PAST_STATE
              && Arrays.equals(name.processes(), past.processes())
              && uses.equals(List.of(link))) {
            return new Reduce(
                    reduction,
                    Lists.filter(names, it -> it != name),
                    Lists.filter(conditions, it -> !it.equals(link)),
                    body)
                .withoutIdleProcesses();
          }
        }
      }
      return this;
    }
  }

  enum StateAttribute {
    VARIABLE,
    MAP_SIZE,
    NAME,
    SEQ,

    /** The number of the process's last state. */
    LAST_SEQ,
    LABEL,
    TS,
    STAMPED,
    /** The place of the state's event in a topological order, or -1. Only zones read this. */
    RANK,
    /** Likewise, the ticks of the timeline between which the event lies. */
    FIRST_TICK,
    LAST_TICK
  }

  enum MessageAttribute {
    FIELD,
    NUMBER,
    LOST,
    DELIVERIES
  }

  /** Over no members, each gives 0. The body of {@code EXISTS} is always true. */
  enum Reduction {
    EXISTS,
    SUM,
    MIN,
    MAX
  }
}
