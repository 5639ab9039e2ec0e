package io.cutcheck.trace;

import java.util.List;
import java.util.Locale;

/**
 * One reason for rejecting a run.
 *
 * @param file the file at fault, or null if there is none
 * @param line its line, from 1, or 0 if there is none
 * @param cycle for a causal cycle its events, each before the next and the last before the first
 */
public record Problem(Code code, String message, String file, long line, List<Event> cycle) {
  /** The rule that is broken. {@link #toString} is the contract's spelling. */
  public enum Code {
    MALFORMED,
    EMPTY_RUN,
    SEQUENCE_GAP,
    TRUNCATED,
    TOO_LARGE,
    TYPE_CONFLICT,
    UNKNOWN_PROCESS,
    DUPLICATE_SEND,
    UNMATCHED_RECEIVE,
    WRONG_RECEIVER,
    DUPLICATE_RECEIVE,
    CAUSAL_CYCLE;

    @Override
    public String toString() {
      return name().toLowerCase(Locale.ROOT);
    }
  }

  /** An event, by its number in its process's log, and where it is written. */
  public record Event(String process, int number, String file, long line) {}

  /** The most problems that one rejection lists. */
  public static final int MOST = 20;

  public Problem {
    cycle = List.copyOf(cycle);
  }

  public Problem(Code code, String message, String file, long line) {
    this(code, message, file, line, List.of());
  }

  /** For example {@code n2.jsonl:9: receives "m7", which no process sends (unmatched_receive)}. */
  @Override
  public String toString() {
    String place = file == null ? "" : line == 0 ? file + ": " : file + ":" + line + ": ";
    return place + message + " (" + code + ")";
  }
}
