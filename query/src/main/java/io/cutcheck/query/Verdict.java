package io.cutcheck.query;

import com.fasterxml.jackson.core.JsonGenerator;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;

/**
 * The answer to one question about one run. All but {@code stats} is a pure function of the logs,
 * the question and the engine's version.
 *
 * @param query as it was written
 * @param skew the bound on the clocks under which it was answered
 * @param details further keys of the JSON object, in order, such as a reason or a proof. After
 *     {@link #parse} they are {@link Json.Raw}, so a verdict passes unchanged through any reader.
 */
public record Verdict(
    String name,
    String query,
    Expectation expect,
    ClockSkew skew,
    Outcome outcome,
    List<String> warnings,
    Map<String, Json> details,
    Map<String, Long> stats)
    implements Json {
  private static final String EXPANDED = "expanded";

  public Verdict {
    skew = skew.isStated() ? skew : ClockSkew.UNBOUNDED;
    warnings = List.copyOf(warnings);
    details =
        details.size() < 2
            ? Map.copyOf(details)
            : Collections.unmodifiableMap(new LinkedHashMap<>(details));
    stats = stats.isEmpty() ? Map.of() : Collections.unmodifiableMap(new TreeMap<>(stats));
  }

  public static Verdict of(Question question, Outcome outcome, List<String> warnings) {
    Query query = question.query();
    Map<String, Json> details = new LinkedHashMap<>();
    if (!query.text().equals(query.written())) {
      details.put(EXPANDED, Json.string(query.text()));
    }
    question.notes().texts().forEach((key, text) -> details.put(key, Json.string(text)));
    if (!question.notes().followsFrom().isEmpty()) {
      details.put(Consequences.KEY, Json.strings(question.notes().followsFrom()));
    }
    if (outcome.status().isFinal() && outcome.status() != Status.INVALID) {
      details.putAll(DeclaredAbsences.of(question).details());
    }
    return new Verdict(
        question.name(),
        query.written(),
        question.expect(),
        question.skew(),
        outcome,
        warnings,
        details,
        Map.of());
  }

  public static Verdict running(Question question, String progress) {
    return of(question, new Outcome.Running(progress), List.of());
  }

  /** Reads what {@link #toBytes} wrote. */
  public static Verdict parse(byte[] json) throws IOException {
    return JsonReader.parse(json, VerdictJson::read);
  }

  public Status status() {
    return outcome.status();
  }

  /** Whether it is decided, and not in the way that the suite expects. */
  public boolean isUnexpected() {
    return status().isDecided() && !expect.isMetBy(status());
  }

  public Verdict withOutcome(Outcome other) {
    return new Verdict(name, query, expect, skew, other, warnings, details, stats);
  }

  /** The query without parameters and definitions, which is the one to parse. */
  public String expanded() {
    return text(EXPANDED).orElse(query);
  }

  /** A detail that is a string or a number, such as "owner". */
  public Optional<String> text(String key) {
    try {
      return details.containsKey(key)
          ? Optional.ofNullable(JsonReader.parse(details.get(key).toBytes(), JsonReader::scalar))
          : Optional.empty();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** The questions whose failures explain this one's. */
  public List<String> followsFrom() {
    return texts(Consequences.KEY);
  }

  /** A detail that is a list of strings. It is empty if there is none. */
  public List<String> texts(String key) {
    try {
      return details.get(key) instanceof Json list
          ? JsonReader.parse(list.toBytes(), json -> json.list(JsonReader::string))
          : List.of();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  public Verdict withWarning(String warning) {
    List<String> more = Lists.concat(warnings, List.of(warning));
    return new Verdict(name, query, expect, skew, outcome, more, details, stats);
  }

  public Verdict withDetail(String key, Json value) {
    Map<String, Json> more = new LinkedHashMap<>(details);
    more.put(key, value);
    return new Verdict(name, query, expect, skew, outcome, warnings, more, stats);
  }

  public Verdict withStats(Map<String, Long> newStats) {
    return new Verdict(name, query, expect, skew, outcome, warnings, details, newStats);
  }

  public Verdict withStat(String key, long value) {
    Map<String, Long> more = new TreeMap<>(stats);
    more.put(key, value);
    return withStats(more);
  }

  /** The part that is the same in every execution. */
  public Verdict withoutStats() {
    return withStats(Map.of());
  }

  @Override
  public void write(JsonGenerator json) throws IOException {
    VerdictJson.write(this, json);
  }
}
