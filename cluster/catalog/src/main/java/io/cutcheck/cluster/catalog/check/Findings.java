package io.cutcheck.cluster.catalog.check;

import java.util.List;
import java.util.Map;

/**
 * All that a check's row keeps of its report.
 *
 * @param failures the verdicts that need attention
 * @param engine the one that gave all its final verdicts; null if there were several, or none
 * @param witnesses by their places, what brings verdicts back if the report is lost
 * @param examined whether the checker is known to have examined every decided verdict
 */
public record Findings(
    Results results,
    List<Failure> failures,
    String engine,
    Map<Integer, String> witnesses,
    boolean examined) {
  public Findings(
      Results results, List<Failure> failures, String engine, Map<Integer, String> witnesses) {
    this(results, failures, engine, witnesses, false);
  }

  public static Findings none(int questions) {
    return new Findings(Results.running(questions), List.of(), null, Map.of());
  }

  public Findings with(Results changed) {
    return new Findings(changed, failures, engine, witnesses, examined);
  }
}
