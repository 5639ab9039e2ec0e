package io.cutcheck.view.summary;

import io.cutcheck.trace.Trace;
import java.math.BigDecimal;
import java.util.List;
import java.util.Optional;

/**
 * What a run contains. Every list is in order of name.
 *
 * @param roleVariable the variable that gives the roles; if none does, they are patterns of names
 * @param kindField the field that gives the kinds of message; if none does, there is one kind, ""
 * @param labels empty if no event has one
 * @param clocks empty if no event has a {@code ts}
 */
public record RunSummary(
    int processes,
    int events,
    int messages,
    boolean sealed,
    List<String> warnings,
    Optional<String> roleVariable,
    List<Role> roles,
    List<VariableUse> variables,
    List<MapUse> maps,
    Optional<String> kindField,
    List<MessageKind> kinds,
    List<FieldUse> fields,
    Optional<ValueRange> labels,
    Optional<ClockRange> clocks) {

  /** Processes that do the same job. */
  public record Role(String name, List<String> processes, int events) {}

  /** A plain variable: how many processes set it, their roles, and how often it changes. */
  public record VariableUse(
      String name, ValueRange values, int processes, List<String> roles, int changes) {}

  /** A map: {@code mostKeys} is the most that one process has at once. */
  public record MapUse(VariableUse variable, ValueRange keys, int keyCount, long mostKeys) {}

  /** How many messages of a kind are sent, lost and delivered more than once; and their fields. */
  public record MessageKind(String name, int sent, int lost, int duplicated, List<String> fields) {}

  /** A field, and how many messages carry it. */
  public record FieldUse(String name, ValueRange values, int messages) {}

  /**
   * The run's timestamps.
   *
   * @param events how many have a {@code ts}
   * @param span empty if one has too many digits to compare
   */
  public record ClockRange(int events, Optional<ClockSpan> span) {}

  /**
   * The first and last timestamp, and the least bound on skew that the logs do not contradict.
   *
   * @param evidence in words, the two events that call for that bound; empty if it is 0
   */
  public record ClockSpan(
      BigDecimal first, BigDecimal last, BigDecimal leastSkew, Optional<String> evidence) {}

  public static RunSummary of(Trace trace) {
    return new RunSummarizer(trace).summarize();
  }
}
