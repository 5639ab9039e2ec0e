package io.cutcheck.view.issues;

import io.cutcheck.check.Reason;
import java.util.BitSet;
import java.util.List;
import java.util.stream.Stream;

/**
 * What a failure's reason is about, as hashes, since a node keeps this for thousands of runs.
 *
 * @param variables those that some event has changed
 * @param sorts its processes' names without their numbers
 */
public record Subjects(BitSet processes, BitSet variables, BitSet sorts) {
  /** How much two reasons have in common. Each includes those before it. */
  enum Likeness {
    NONE,
    SORT_OF_PROCESS,
    PROCESS_OR_VARIABLE,
    PROCESS_AND_VARIABLE
  }

  /** Of a failure that has no reason. */
  public static final Subjects NONE = new Subjects(new BitSet(0), new BitSet(0), new BitSet(0));

  private static final int BITS = 509;

  public static Subjects of(Reason reason) {
    List<Reason.Value> changed =
        reason.values().stream().filter(it -> it.since().event() > 0).toList();
    List<String> processes =
        Stream.concat(
                Stream.concat(reason.culprit().stream(), reason.leadUp().stream())
                    .map(Reason.DescribedEvent::place),
                changed.stream().map(Reason.Value::since))
            .map(Reason.Place::process)
            .toList();
    Stream<String> variables = changed.stream().map(it -> it.variable().replaceFirst("\\[.*", ""));
    return new Subjects(
        hashes(processes.stream()),
        hashes(variables),
        hashes(processes.stream().map(name -> name.replaceAll("[0-9]+", ""))));
  }

  private static BitSet hashes(Stream<String> texts) {
    BitSet hashes = new BitSet(0);
    texts.forEach(text -> hashes.set(Math.floorMod(text.hashCode(), BITS)));
    return hashes;
  }

  Likeness likeness(Subjects other) {
    boolean process = processes.intersects(other.processes);
    boolean variable = variables.intersects(other.variables);
    if (process || variable) {
      return process && variable ? Likeness.PROCESS_AND_VARIABLE : Likeness.PROCESS_OR_VARIABLE;
    }
    return sorts.intersects(other.sorts) ? Likeness.SORT_OF_PROCESS : Likeness.NONE;
  }
}
