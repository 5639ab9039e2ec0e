package io.cutcheck.cluster.gate.batch;

import io.cutcheck.cluster.catalog.gate.Bug;
import io.cutcheck.cluster.catalog.gate.Night;
import io.cutcheck.cluster.catalog.gate.Rate;
import io.cutcheck.cluster.gate.history.LineBugs;
import io.cutcheck.view.issues.Fingerprint;
import io.cutcheck.view.issues.NightFailures;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.Collectors;

/**
 * What a batch was asked and has failed, run by run. A {@link Night} keeps only the counts.
 *
 * @param size how many runs it has, checked or not
 * @param asked by the questions' names
 * @param logs a hash of its runs' logs, or null
 * @param samples each fingerprint's {@link RunSamples}, if they are known
 */
public record BatchFailures(
    long batchId,
    int size,
    boolean whole,
    Map<String, Night.Asked> asked,
    NightFailures runs,
    String logs,
    Map<Fingerprint, List<Integer>> samples) {
  /** A short batch closes no question. */
  public BatchFailures cutShort() {
    var open = new TreeMap<>(asked);
    open.replaceAll((_, it) -> new Night.Asked(it.question(), it.wording(), it.decided(), false));
    return new BatchFailures(batchId, size, false, open, runs, logs, samples);
  }

  /** What it takes of the heap, roughly. */
  public int bytes() {
    return 6000 + 300 * asked.size() + runs.fingerprints().size() * (1000 + runs.runs() / 4);
  }

  /** Whether an earlier night's question is one of these, as it is worded now. */
  public boolean asks(String question, String wording) {
    return asked.containsKey(question) && asked.get(question).wording().equals(wording);
  }

  /** Of a question that it was asked. */
  public Bug bugOf(Fingerprint print) {
    return new Bug(print.question(), asked.get(print.question()).wording(), print.key());
  }

  /** Of some bugs of one question together. */
  public Rate rate(List<Bug> bugs) {
    int failed = runs.runsOf(bugs.stream().map(LineBugs::fingerprint).toList()).cardinality();
    return new Rate(failed, Math.max(failed, asked.get(bugs.getFirst().question()).decided()));
  }

  /** Its record, as if a gate had failed on all its failures. */
  public Night reportedWhole(Function<Fingerprint, String> issueOf) {
    return night(issueOf, _ -> true, _ -> false);
  }

  public Night night(
      Function<Fingerprint, String> issueOf,
      Predicate<Fingerprint> isNews,
      Predicate<Fingerprint> isWithheld) {
    var issueRuns = new TreeMap<String, Integer>();
    runs.fingerprints().stream()
        .collect(Collectors.groupingBy(issueOf))
        .forEach((issue, its) -> issueRuns.put(issue, runs.runsOf(its).cardinality()));
    var failures = new ArrayList<Night.Reported>();
    for (Fingerprint print : runs.fingerprints()) {
      var failure =
          new Night.Reported(
              print.question(),
              asked.get(print.question()).wording(),
              print.key(),
              print.id(),
              issueOf.apply(print),
              runs.count(print),
              isNews.test(print),
              runs.example(print),
              runs.exampleVersion(print),
              samples.get(print),
              runs.countAsFurther(print));
      failures.add(isWithheld.test(print) ? failure.asWithheld() : failure);
    }
    return new Night(
        batchId,
        runs.batch(),
        size,
        whole,
        List.copyOf(asked.values()),
        failures,
        List.of(),
        issueRuns,
        null,
        logs);
  }
}
