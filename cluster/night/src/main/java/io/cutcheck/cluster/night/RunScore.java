package io.cutcheck.cluster.night;

import com.fasterxml.jackson.databind.JsonNode;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * The times and the correctness of one run in a load test. Times are milliseconds of the Unix
 * epoch.
 *
 * @param dueAt when its upload was meant to begin, so a client that falls behind hides no wait
 * @param fresh false if the cluster had the run already, from an earlier night or a lost reply
 * @param wrong each verdict that differs from the planted truth, in words
 * @param incomplete the queries that ran out of budget
 * @param failure why there is no final report, or null
 */
public record RunScore(
    String run,
    int events,
    long dueAt,
    long storedAt,
    long finishedAt,
    boolean fresh,
    List<String> wrong,
    List<String> incomplete,
    String failure) {
  static RunScore of(
      String run,
      int events,
      long dueAt,
      long storedAt,
      boolean fresh,
      JsonNode truth,
      JsonNode report) {
    Map<String, String> statuses = new HashMap<>();
    report
        .path("verdicts")
        .forEach(
            verdict ->
                statuses.put(verdict.path("name").asText(), verdict.path("status").asText()));
    List<String> wrong = new ArrayList<>();
    List<String> incomplete = new ArrayList<>();
    List<String> failed = new ArrayList<>();
    truth.forEachEntry(
        (query, planted) -> {
          String status =
              statuses.getOrDefault(query, report.has("rejected") ? "rejected" : "no verdict");
          if (status.equals("failed")) {
            failed.add(query);
          } else if (status.equals("incomplete")) {
            incomplete.add(query);
          } else if (!status.equals(planted.asText())) {
            wrong.add(query + ": " + status + ", but it is " + planted.asText());
          }
        });
    String failure = failed.isEmpty() ? null : "the tool failed on " + String.join(", ", failed);
    return new RunScore(
        run,
        events,
        dueAt,
        storedAt,
        System.currentTimeMillis(),
        fresh,
        wrong,
        incomplete,
        failure);
  }

  static RunScore failed(String run, int events, long dueAt, String failure) {
    return new RunScore(
        run, events, dueAt, 0, System.currentTimeMillis(), true, List.of(), List.of(), failure);
  }

  boolean decided() {
    return failure == null && wrong.isEmpty() && incomplete.isEmpty();
  }

  double waitSeconds() {
    return (finishedAt - dueAt) / 1000.0;
  }
}
