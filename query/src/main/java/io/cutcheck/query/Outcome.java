package io.cutcheck.query;

import com.fasterxml.jackson.core.JsonGenerator;
import io.cutcheck.trace.Fault;
import java.io.IOException;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;

/** A verdict's status, with what that status carries. */
public sealed interface Outcome {
  default Status status() {
    return switch (this) {
      case Held _ -> Status.HELD;
      case NeverHeld _ -> Status.NEVER_HELD;
      case Avoidable _ -> Status.AVOIDABLE;
      case Measured _ -> Status.MEASURED;
      case Incomplete _ -> Status.INCOMPLETE;
      case Invalid _ -> Status.INVALID;
      case Running _ -> Status.RUNNING;
      case Cancelled _ -> Status.CANCELLED;
      case Failed _ -> Status.FAILED;
    };
  }

  /** The name of the method that answered, or nothing where none has. */
  default String method() {
    return "";
  }

  /** The witness of a {@code held} that has one, or of a peak. */
  default Optional<Witness> anyWitness() {
    return switch (this) {
      case Held it -> Optional.of(it.witness).filter(witness -> !witness.equals(Witness.NONE));
      case Measured it -> Optional.of(it.witness);
      default -> Optional.empty();
    };
  }

  /** The same with the schedule that another outcome has for the same claim, if that has one. */
  default Outcome withScheduleOf(Outcome proved) {
    if (this instanceof Avoidable && proved instanceof Avoidable it) {
      return new Avoidable(method(), it.schedule);
    }
    boolean sameWitness = anyWitness().equals(proved.withReplay(Optional.empty()).anyWitness());
    return sameWitness ? withReplay(proved.anyWitness().flatMap(Witness::schedule)) : this;
  }

  /** The same with a schedule in its witness, or without one. */
  default Outcome withReplay(Optional<NamedSchedule> schedule) {
    return switch (this) {
      case Held it -> new Held(it.method, it.witness.withSchedule(schedule));
      case Measured it -> new Measured(it.method, it.value, it.witness.withSchedule(schedule));
      default -> this;
    };
  }

  record Held(String method, Witness witness) implements Outcome {}

  /** {@code coverage} says in words how the whole space was covered. */
  record NeverHeld(String method, String coverage) implements Outcome {}

  /** The schedule is there only if it was asked for. */
  record Avoidable(String method, Optional<NamedSchedule> schedule) implements Outcome {}

  /** A peak: the expression has the value at the witness, and goes beyond it at no cut. */
  record Measured(String method, long value, Witness witness) implements Outcome {}

  /** The suggested budget is 0 if none would help. */
  record Incomplete(String method, String coverage, long suggestedBudget) implements Outcome {}

  record Invalid(String message, Span span) implements Outcome {}

  /** {@code progress} is in words: "queued", or how far a search has come. */
  record Running(String progress) implements Outcome {}

  record Cancelled() implements Outcome {}

  /** The tool ran out of memory, or has a bug. This says nothing about the run. */
  record Failed(String message) implements Outcome {
    private static final int LONGEST_MESSAGE = 1_000;

    public static Failed of(Throwable problem) {
      Fault fault = Fault.of(problem);
      String message =
          switch (fault.kind()) {
            case MEMORY -> "out of memory; give it more, as in CUTCHECK_JAVA_OPTS=-Xmx4g";
            case DISK -> "a file could not be read or written: " + fault.cause();
            case INPUT, BUG -> "internal error: " + problem;
          };
      return new Failed(Surrogates.shorten(message, LONGEST_MESSAGE));
    }
  }

  /**
   * A cut: for each of the processes, how many of its events are done. As JSON it is the cut alone.
   *
   * @param key the register that is not linearizable
   * @param schedule one that passes the cut, and in which that key fails; only if it was asked for
   */
  record Witness(
      List<String> processes,
      List<Integer> states,
      Optional<GraphNode> key,
      Optional<NamedSchedule> schedule)
      implements Json {
    /** Of a {@code for ...: definitely}, whose bindings each have cuts of their own. */
    public static final Witness NONE = new Witness(List.of(), List.of());

    public Witness(List<String> processes, List<Integer> states) {
      this(processes, states, Optional.empty(), Optional.empty());
    }

    public Witness {
      processes = List.copyOf(processes);
      states = List.copyOf(states);
      if (processes.size() != states.size()) {
        throw new IllegalArgumentException("a cut has one state a process");
      }
    }

    public static Witness of(List<String> processes, int[] cut) {
      return new Witness(processes, IntStream.of(cut).boxed().toList());
    }

    public Witness withKey(GraphNode failing) {
      return new Witness(processes, states, Optional.of(failing), schedule);
    }

    public Witness withSchedule(Optional<NamedSchedule> replay) {
      return new Witness(processes, states, key, replay);
    }

    /** The states, in the order of {@link #processes}. */
    public int[] cut() {
      return states.stream().mapToInt(Integer::intValue).toArray();
    }

    @Override
    public void write(JsonGenerator json) throws IOException {
      json.writeStartObject();
      for (int process = 0; process < processes.size(); process++) {
        json.writeNumberField(processes.get(process), states.get(process));
      }
      json.writeEndObject();
    }
  }

  /**
   * A schedule whose processes are indexes into a list of names.
   *
   * @param holds of a witness's schedule, the delays that bring the same about in the run's own.
   *     They are advice, which the checker does not read
   */
  record NamedSchedule(List<String> processes, Schedule turns, Optional<Json.Raw> holds) {
    public NamedSchedule(List<String> processes, Schedule turns) {
      this(processes, turns, Optional.empty());
    }

    public NamedSchedule withHolds(Json delays) {
      return new NamedSchedule(processes, turns, Optional.of(new Json.Raw(delays.toJson())));
    }
  }
}
