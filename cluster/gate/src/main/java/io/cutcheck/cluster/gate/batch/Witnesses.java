package io.cutcheck.cluster.gate.batch;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.cutcheck.query.GraphNode;
import io.cutcheck.query.JsonReader;
import io.cutcheck.query.Outcome;
import io.cutcheck.query.Outcome.Witness;
import io.cutcheck.query.Report;
import java.io.IOException;
import java.io.UncheckedIOException;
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
 * a later engine can't find it again. Each is its processes' states, in the order of their names,
 * and on a second line the key that is not linearizable.
 */
public final class Witnesses {
  /** For one row. It holds a hundred and fifty cuts of 64 processes, or three of 4,096. */
  private static final int MOST_CHARACTERS = 64 << 10;

  private static final int RADIX = Character.MAX_RADIX;

  /** Of a {@code for ...: definitely} that held. */
  private static final String NEEDS_NONE = "";

  private Witnesses() {}

  /** By their places in the report, for as many as there is room. */
  public static Map<Integer, String> of(Report report) {
    var kept = new TreeMap<Integer, String>();
    int room = MOST_CHARACTERS;
    for (int at = 0; at < report.verdicts().size(); at++) {
      Outcome outcome = report.verdicts().get(at).outcome();
      String text =
          outcome
              .anyWitness()
              .map(Witnesses::encode)
              .orElse(outcome instanceof Outcome.Held ? NEEDS_NONE : null);
      if (text != null && text.length() <= room) {
        kept.put(at, text);
        room -= text.length();
      }
    }
    return kept;
  }

  /** Empty unless it is a cut of just so many processes. */
  public static Optional<Witness> decode(String text, List<String> processes) {
    if (NEEDS_NONE.equals(text)) {
      return Optional.of(Witness.NONE);
    }
    String[] lines = text.split("\n", 2);
    Optional<GraphNode> key = Stream.of(lines).skip(1).findFirst().map(Witnesses::decodeKey);
    List<Integer> states =
        Stream.of(lines[0].split(" ")).map(state -> Integer.parseInt(state, RADIX)).toList();
    return states.size() == processes.size()
        ? Optional.of(
            new Witness(processes.stream().sorted().toList(), states, key, Optional.empty()))
        : Optional.empty();
  }

  private static GraphNode decodeKey(String json) {
    try {
      return GraphNode.read(JsonReader.parse(json.getBytes(UTF_8), JsonReader::tree));
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private static String encode(Witness witness) {
    return IntStream.range(0, witness.processes().size())
            .boxed()
            .sorted(Comparator.comparing(witness.processes()::get))
            .map(process -> Integer.toString(witness.states().get(process), RADIX))
            .collect(Collectors.joining(" "))
        + witness.key().map(key -> "\n" + key.toJson()).orElse("");
  }
}
