package io.cutcheck.cluster.gate;

import io.cutcheck.cluster.catalog.gate.IssueRow;
import io.cutcheck.cluster.catalog.gate.LineCheckpoint;
import io.cutcheck.cluster.catalog.gate.Night;
import io.cutcheck.cluster.catalog.gate.Resolution;
import io.cutcheck.cluster.gate.batch.BatchFailures;
import io.cutcheck.cluster.gate.decision.Gate;
import io.cutcheck.cluster.gate.history.BatchSize;
import io.cutcheck.cluster.gate.history.KnownIssues;
import io.cutcheck.cluster.gate.history.LineBugs;
import io.cutcheck.cluster.gate.history.RecordedLine;
import io.cutcheck.view.issues.Fingerprint;
import io.cutcheck.view.issues.NightFailures;
import io.cutcheck.view.issues.NightFailures.Failure;
import io.cutcheck.view.issues.Subjects;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;

/** One line's nights and its suite's issues, without a catalog. */
final class PlayedLine {
  final List<Night> nights = new ArrayList<>();
  final List<IssueRow> issues = new ArrayList<>();
  final List<Resolution> resolutions = new ArrayList<>();
  private int batches;

  /** A failure whose reason is about one process and one variable, both with this number. */
  static Failure failure(String question, String key, int subject) {
    var bits = new BitSet();
    bits.set(subject);
    return new Failure(new Fingerprint(question, key), new Subjects(bits, bits, bits));
  }

  /** A batch that has decided every question in every run, and declares no size. */
  BatchFailures batch(Set<String> questions, List<List<Failure>> runs) {
    var failures = new NightFailures(String.valueOf(batches), "s");
    for (int run = 0; run < runs.size(); run++) {
      failures.add("r" + run, runs.get(run));
    }
    var asked = new TreeMap<String, Night.Asked>();
    questions.forEach(name -> asked.put(name, new Night.Asked(name, "w", runs.size(), true)));
    var whole = new BatchFailures(batches++, runs.size(), true, asked, failures, null, Map.of());
    return BatchSize.shortfall(runs.size(), null, nights.reversed().stream()).isPresent()
        ? whole.cutShort()
        : whole;
  }

  /** As with {@code --base}. */
  Gate compare(BatchFailures batch) {
    return Gate.of(batch, recorded(), Optional.empty(), new KnownIssues(issues));
  }

  private RecordedLine recorded() {
    return new RecordedLine("main", nights, 1, LineCheckpoint.NONE, resolutions, List.of(), null);
  }

  void resolve(Collection<Fingerprint> prints) {
    resolutions.add(
        new Resolution(nights.size(), prints.stream().map(Fingerprint::id).toList(), 0));
  }

  /** As with {@code --line}. */
  Gate record(BatchFailures batch) {
    Gate gate = compare(batch);
    Night night = gate.night();
    nights.add(night.closing(new LineBugs(recorded(), new KnownIssues(issues)).closedBy(night)));
    return gate;
  }
}
