package io.cutcheck.generate;

import io.cutcheck.generate.log.LogWriter;
import java.util.List;
import java.util.Locale;

/** One way to break a run for each of the contract's rejection codes. */
public enum Damage {
  MALFORMED("{\"set\":{\"busy\":tr"),
  EMPTY_RUN,
  SEQUENCE_GAP("{\"seq\":2000000000}"),
  /** A blank line, which the log's end counts as an event. */
  TRUNCATED(""),
  TOO_LARGE,
  TYPE_CONFLICT("{\"set\":{\"shard\":1}}", "{\"set\":{\"shard\":\"one\"}}"),
  UNKNOWN_PROCESS(send("nobody")),
  DUPLICATE_SEND(send("n1"), send("n1")),
  UNMATCHED_RECEIVE(receive()),
  WRONG_RECEIVER(send("n1"), receive()),
  DUPLICATE_RECEIVE(send("n0"), receive(), receive()),
  CAUSAL_CYCLE(receive(), send("n0"));

  private static final int OVER_THE_LINE_LIMIT = (16 << 20) + 1;

  private final String[] lines;

  Damage(String... lines) {
    this.lines = lines;
  }

  /** The code that the run is rejected with. */
  public String code() {
    return name().toLowerCase(Locale.ROOT);
  }

  /** Ends the first process's log with the lines that break the run. */
  void applyTo(LogWriter logs) {
    List<String> added =
        this == TOO_LARGE
            ? List.of("{\"label\":\"" + "x".repeat(OVER_THE_LINE_LIMIT) + "\"}")
            : List.of(lines);
    added.forEach(line -> logs.verbatim(0, line));
  }

  private static String send(String to) {
    return "{\"send\":[{\"id\":\"stray\",\"to\":\"" + to + "\"}]}";
  }

  private static String receive() {
    return "{\"recv\":[\"stray\"]}";
  }
}
