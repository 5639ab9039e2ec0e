package io.cutcheck.query;

import com.fasterxml.jackson.core.JsonGenerator;
import io.cutcheck.trace.Trace;
import java.io.IOException;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/**
 * The verdicts of one suite on one valid run. What varies between executions is under stats.
 *
 * @param proofs whether each verdict has all the evidence that its method can give
 */
public record Report(
    String run,
    String engine,
    int processes,
    int events,
    boolean sealed,
    boolean proofs,
    List<String> warnings,
    List<Verdict> verdicts,
    Map<String, Long> stats)
    implements RunResult {
  /** The engine's version. It must change whenever any final verdict could. */
  public static final String ENGINE = "4.1";

  public Report {
    warnings = List.copyOf(warnings);
    verdicts = List.copyOf(verdicts);
    stats = Collections.unmodifiableMap(new TreeMap<>(stats));
  }

  public static Report of(String run, Trace trace, List<Verdict> verdicts) {
    return new Report(
        run,
        ENGINE,
        trace.processNames().size(),
        trace.events().count(),
        trace.sealed(),
        false,
        trace.warnings(),
        verdicts,
        Map.of());
  }

  /** Reads what {@link #toBytes} wrote. */
  public static Report parse(byte[] json) throws IOException {
    if (RunResult.parse(json) instanceof Report report) {
      return report;
    }
    throw new IOException("the run was rejected, and has no verdicts");
  }

  /** Whether nothing in it is running, cancelled or failed. */
  public boolean isFinal() {
    return verdicts.stream().allMatch(verdict -> verdict.status().isFinal());
  }

  /** The values of the verdicts that are measured, by their places. */
  public Map<Integer, Long> peaks() {
    Map<Integer, Long> peaks = new TreeMap<>();
    for (int at = 0; at < verdicts.size(); at++) {
      if (verdicts.get(at).outcome() instanceof Outcome.Measured peak) {
        peaks.put(at, peak.value());
      }
    }
    return peaks;
  }

  public Report withRun(String name) {
    return new Report(name, engine, processes, events, sealed, proofs, warnings, verdicts, stats);
  }

  /** For one that an upgrade found half done. It names its engines in turn, as in "1.0+2.1". */
  public Report alsoBy(String other) {
    String all = List.of(engine.split("\\+")).contains(other) ? engine : engine + "+" + other;
    return new Report(run, all, processes, events, sealed, proofs, warnings, verdicts, stats);
  }

  public Report withVerdicts(List<Verdict> newVerdicts) {
    return new Report(run, engine, processes, events, sealed, proofs, warnings, newVerdicts, stats);
  }

  public Report withProofs(boolean full) {
    return new Report(run, engine, processes, events, sealed, full, warnings, verdicts, stats);
  }

  public Report withStats(Map<String, Long> newStats) {
    return new Report(run, engine, processes, events, sealed, proofs, warnings, verdicts, newStats);
  }

  /** The part that is the same in every execution. */
  public Report withoutStats() {
    return withVerdicts(verdicts.stream().map(Verdict::withoutStats).toList()).withStats(Map.of());
  }

  @Override
  public void write(JsonGenerator json) throws IOException {
    json.writeStartObject();
    writeKeys(json);
    VerdictJson.writeStats(stats, json);
    json.writeEndObject();
  }

  /** All but the statistics. */
  public void writeKeys(JsonGenerator json) throws IOException {
    json.writeStringField("run", run);
    json.writeStringField("engine", engine);
    json.writeNumberField("processes", processes);
    json.writeNumberField("events", events);
    json.writeBooleanField("sealed", sealed);
    if (proofs) {
      json.writeBooleanField("proofs", true);
    }
    VerdictJson.writeWarnings(warnings, json);
    json.writeArrayFieldStart("verdicts");
    for (Verdict verdict : verdicts) {
      verdict.write(json);
    }
    json.writeEndArray();
  }
}
