package io.cutcheck.cluster.gate;

import io.cutcheck.query.Outcome.Witness;
import io.cutcheck.query.Report;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * The witnesses that a check's row keeps, so that a verdict outlives the loss of its report even if
 * a later engine can't find it again. Each is its processes' states, in the order of their names.
 */
public final class Witnesses {
  /** For one row. It holds a hundred and fifty cuts of 64 processes, or three of 4,096. */
  private static final int MOST_CHARACTERS = 64 << 10;

  private static final int RADIX = Character.MAX_RADIX;

  private Witnesses() {}

  /** By their places in the report, for as many as there is room. */
  public static Map<Integer, String> of(Report report) {
    var kept = new TreeMap<Integer, String>();
    int room = MOST_CHARACTERS;
    for (int at = 0; at < report.verdicts().size(); at++) {
      String text =
          report
              .verdicts()
              .get(at)
              .outcome()
              .anyWitness()
              // A key that is not linearizable is found again, since its cut alone shows nothing.
              .filter(witness -> witness.key().isEmpty())
              .map(Witnesses::encode)
              .orElse(null);
      if (text != null && text.length() <= room) {
        kept.put(at, text);
        room -= text.length();
      }
    }
    return kept;
  }

  /** Empty unless it is a cut of just so many processes. */
  public static Optional<Witness> decode(String text, List<String> processes) {
    List<Integer> states =
        Stream.of(text.split(" ")).map(state -> Integer.parseInt(state, RADIX)).toList();
    return states.size() == processes.size()
        ? Optional.of(new Witness(processes.stream().sorted().toList(), states))
        : Optional.empty();
  }

  private static String encode(Witness witness) {
    return IntStream.range(0, witness.processes().size())
        .boxed()
        .sorted(Comparator.comparing(witness.processes()::get))
        .map(process -> Integer.toString(witness.states().get(process), RADIX))
        .collect(Collectors.joining(" "));
  }
}
