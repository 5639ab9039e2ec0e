package io.cutcheck.cluster.gate.issues;

import io.cutcheck.cluster.catalog.Catalog;
import io.cutcheck.cluster.catalog.batch.BatchRow;
import io.cutcheck.cluster.catalog.check.Failure;
import io.cutcheck.cluster.common.Prefixes;
import io.cutcheck.cluster.common.Unavailable;
import io.cutcheck.cluster.gate.Baseline;
import io.cutcheck.cluster.gate.GateProblem;
import io.cutcheck.cluster.gate.SuiteSource;
import io.cutcheck.cluster.gate.batch.BatchFailures;
import io.cutcheck.cluster.gate.batch.BatchHead;
import io.cutcheck.cluster.gate.batch.BatchReader;
import io.cutcheck.cluster.gate.batch.FailureRows;
import io.cutcheck.cluster.gate.batch.ListBatches;
import io.cutcheck.cluster.gate.batch.ReadMembers;
import io.cutcheck.cluster.gate.history.ReadRecords;
import io.cutcheck.cluster.gate.issues.IssueOrigin.FailingRun;
import io.cutcheck.cluster.gate.issues.IssueOrigin.TestedBatch;
import io.cutcheck.query.Suite;
import io.cutcheck.view.digest.BatchDigest.Kind;
import io.cutcheck.view.issues.Fingerprint;
import io.cutcheck.view.issues.Issue;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.Stream;

/** Finds an {@link IssueOrigin} among the batches that the caller may read. */
public record IssueTracer(Catalog catalog, SuiteSource suites, BatchReader reader) {
  private static final int MOST_COMMITS = 10;

  /** A batch that was asked some question of the issue, with its failures in each version. */
  private record Candidate(BatchHead head, Issue.Night count, List<BatchFailures> versions) {
    BatchRow.Declaration declared() {
      return head.row().declared();
    }

    boolean has(Fingerprint print) {
      return versions.stream().anyMatch(it -> it.runs().count(print) > 0);
    }

    /** Whether it would have shown that batch's failure, had any of its own runs had it. */
    boolean wouldShow(Fingerprint print, Candidate other) {
      String question = print.question();
      return other.versions.stream()
          .filter(it -> it.runs().count(print) > 0)
          .map(it -> it.asked().get(question).wording())
          .allMatch(
              wording ->
                  versions.stream()
                      .anyMatch(
                          it -> it.asks(question, wording) && it.asked().get(question).closed()));
    }
  }

  /** It goes by one line: a pull request counts only if no line's night has the issue. */
  IssueOrigin trace(
      String suite, IssueLister.Listing listing, Issue issue, Prefixes readable, int limit)
      throws Unavailable, InterruptedException {
    Set<Fingerprint> prints = Set.copyOf(listing.all().members().get(issue.id()));
    List<Candidate> all = candidates(suite, listing, issue, readable);
    List<Candidate> failing = all.reversed().stream().filter(it -> it.count.failed() > 0).toList();
    if (failing.isEmpty()) {
      throw GateProblem.notFound(
          "batch with the issue " + issue.id() + " that this token may read");
    }
    Candidate latest =
        failing.stream()
            .filter(it -> it.declared().line() != null)
            .findFirst()
            .orElse(failing.getFirst());
    String line = Baseline.of(latest.head.row()).nightsOf();
    var nights = new ArrayList<>(all.subList(0, all.indexOf(latest)));
    nights.removeIf(
        it -> it.declared().base() != null || !Objects.equals(it.declared().line(), line));
    nights.add(latest);
    Onset onset = Onset.of(nights.stream().map(it -> sample(it, latest, prints)).toList());
    return new IssueOrigin(
        onset.lastGood() < 0 ? null : describe(nights.get(onset.lastGood())),
        describe(nights.get(onset.firstBad())),
        describe(latest),
        failingRuns(suite, latest, prints, limit));
  }

  /** The oldest first. */
  private List<Candidate> candidates(
      String suite, IssueLister.Listing listing, Issue issue, Prefixes readable)
      throws Unavailable {
    var counts = new TreeMap<String, Issue.Night>();
    issue.nights().forEach(night -> counts.put(night.batch(), night));
    var query =
        new ListBatches(readable, suite, null, null, Long.MAX_VALUE, ReadRecords.MOST_NIGHTS);
    var found = new ArrayList<Candidate>();
    for (BatchHead head : catalog.readRecent(query).batches().reversed()) {
      List<BatchFailures> versions =
          listing.batches().stream().filter(it -> it.batchId() == head.row().id()).toList();
      if (!versions.isEmpty() && counts.get(head.row().name()) instanceof Issue.Night count) {
        found.add(new Candidate(head, count, versions));
      }
    }
    return found;
  }

  private static Onset.Sample sample(Candidate night, Candidate latest, Set<Fingerprint> prints) {
    return new Onset.Sample(
        night.count.failed(),
        night.count.runs(),
        night.head.shortfall() == null
            && prints.stream().allMatch(it -> night.wouldShow(it, latest)));
  }

  private TestedBatch describe(Candidate batch) throws Unavailable {
    var commits = new TreeSet<String>();
    reader.read(
        batch.head.row(),
        null,
        ReadMembers.Detail.ALL,
        run -> {
          if (commits.size() < MOST_COMMITS
              && run.tagsByKey().get("commit") instanceof String commit) {
            commits.add(commit);
          }
        });
    return new TestedBatch(
        batch.count.batch(), batch.count.failed(), batch.count.runs(), List.copyOf(commits));
  }

  private List<FailingRun> failingRuns(
      String name, Candidate batch, Set<Fingerprint> prints, int limit)
      throws Unavailable, InterruptedException {
    var found = new TreeMap<String, FailingRun>();
    for (BatchHead.Version version : batch.head.versionsOf(name)) {
      Suite suite = suites.suite(version.exact());
      reader.read(
          batch.head.row(),
          version.exact(),
          ReadMembers.Detail.ALL,
          run -> {
            if (found.size() < limit
                && run.failures().stream()
                    .filter(row -> row.kind().equals(FailureRows.word(Kind.FAILED)))
                    .flatMap(row -> countedAs(row, suite, batch))
                    .anyMatch(prints::contains)) {
              Map<String, String> tags = run.tagsByKey();
              String command = suite.reproduce().flatMap(it -> it.commandFor(tags)).orElse(null);
              found.putIfAbsent(
                  run.name(), new FailingRun(run.name(), version.exact(), tags, command));
            }
          });
    }
    return List.copyOf(found.values());
  }

  private static Stream<Fingerprint> countedAs(Failure row, Suite suite, Candidate batch) {
    return Stream.concat(Stream.of(row.key()), row.furtherKeys().stream())
        .map(key -> new Fingerprint(suite.questions().get(row.question()).name(), key))
        .map(print -> batch.has(print) ? print : print.withOtherReasons());
  }
}
