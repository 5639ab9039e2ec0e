package io.cutcheck.cluster.migration;

import com.fasterxml.jackson.databind.JsonNode;
import io.cutcheck.cluster.catalog.Transaction;
import io.cutcheck.cluster.catalog.batch.BatchRow;
import io.cutcheck.cluster.catalog.batch.BatchTable;
import io.cutcheck.cluster.catalog.batch.KeptRuns;
import io.cutcheck.cluster.catalog.batch.MemberRow;
import io.cutcheck.cluster.catalog.batch.MemberTable;
import io.cutcheck.cluster.catalog.batch.Rejection;
import io.cutcheck.cluster.catalog.batch.Rejections;
import io.cutcheck.cluster.catalog.batch.ResultTable;
import io.cutcheck.cluster.catalog.check.CheckRow;
import io.cutcheck.cluster.catalog.cluster.ClusterState;
import io.cutcheck.cluster.catalog.lifecycle.BatchLifecycle;
import io.cutcheck.cluster.catalog.run.RunRow;
import io.cutcheck.cluster.catalog.run.Tags;
import io.cutcheck.cluster.catalog.suite.SuiteRow;
import io.cutcheck.cluster.catalog.suite.SuiteTable;
import io.cutcheck.cluster.catalog.suite.SuiteVersion;
import io.cutcheck.cluster.migration.OldTree.Znode;
import io.cutcheck.query.Question;
import io.cutcheck.query.Status;
import java.time.Instant;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * Writes one batch's rows. The old versions did not store which versions of a suite a batch has
 * asked. It is taken to have asked those that it has bound, and those that a run got while this was
 * its latest batch. Any other suite of its runs counts too, unless another batch has bound it and
 * this one has bound anything, as in 2.1.
 */
final class BatchImport {
  private static final Map<Character, Status> DECIDED =
      Map.of('h', Status.HELD, 'n', Status.NEVER_HELD, 'a', Status.AVOIDABLE, 'm', Status.MEASURED);

  private final OldBatch old;
  private final OldSuites suites;
  private final long id;
  private final Set<String> own;

  /** One that is being deleted gets a row only if something of it stays. */
  BatchImport(Transaction tx, OldBatch old, OldSuites suites) {
    this.old = old;
    this.suites = suites;
    id = ClusterState.newId(tx);
    own = new HashSet<>(old.bindings().values());
    if (old.deletion() == null) {
      open(tx);
    }
  }

  OldBatch old() {
    return old;
  }

  private String open(Transaction tx) {
    if (!BatchTable.BATCHES.has(tx, old.name())) {
      BatchTable.put(
          tx, BatchRow.empty(old.name(), id, old.start().toString(), ClusterState.clock(tx)));
    }
    return old.name();
  }

  void join(Transaction tx, RunRow run) {
    MemberRow member =
        member(
            run.name(),
            run.id(),
            run.facts().tar().hash(),
            run.facts().events(),
            run.tags(),
            List.of());
    if (old.deletion() == null) {
      MemberTable.put(tx, open(tx), member);
    } else {
      KeptRuns.put(tx, open(tx), member);
    }
  }

  private static MemberRow member(
      String run, long id, String hash, int events, Tags tags, List<String> warnings) {
    return new MemberRow(run, id, hash, events, false, 0, tags, warnings);
  }

  void noteAsked(String version) {
    own.add(version);
  }

  /** For each check of each member, once all have joined. */
  void follow(Transaction tx, CheckRow check, boolean boundByAny) {
    String version = check.id().name();
    String suite = SuiteVersion.bareName(version);
    if (own.contains(version)
        || (!boundByAny || old.bindings().isEmpty())
            && own.stream().map(SuiteVersion::bareName).noneMatch(suite::equals)) {
      ResultTable.ask(tx, old.name(), check);
    }
  }

  /** A bare name that is not bound means the last edit that was asked, or else the last draft. */
  void bind(Transaction tx) {
    BatchRow row = BatchTable.BATCHES.get(tx, old.name()).orElse(null);
    if (row == null) {
      return;
    }
    if (old.deletion() != null && row.counts().rejected() + row.counts().expired() == 0) {
      BatchLifecycle.remove(tx, row);
      return;
    }
    var asked = new HashSet<>(ResultTable.versions(tx, id));
    asked.addAll(old.bindings().values());
    asked.stream()
        .flatMap(version -> SuiteTable.resolve(tx, version).stream())
        .sorted(
            Comparator.comparing(
                    (SuiteRow it) ->
                        it.version()
                            .equals(old.bindings().get(SuiteVersion.bareName(it.version()))))
                .thenComparingInt(it -> SuiteVersion.parse(it.version()).orElseThrow().number())
                .thenComparingLong(SuiteRow::id)
                .reversed())
        .forEach(suite -> BatchTable.bind(tx, old.name(), suite, mayBeAltered(suite.version())));
  }

  /** Nothing tells a draft of the whole file from what {@code --only} has left of it. */
  private boolean mayBeAltered(String version) {
    return SuiteVersion.parse(version).orElseThrow().isDraft()
        && !version.equals(old.bindings().get(SuiteVersion.bareName(version)));
  }

  /** One of the entries under {@code rejected}, once all members have joined. */
  void add(Transaction tx, Znode znode) {
    var entry = znode.as(OldRecords.Rejection.class);
    MemberRow member = MemberTable.MEMBERS.get(tx, id, entry.run()).orElse(null);
    List<String> warnings =
        entry.problem().path("warnings").valueStream().map(JsonNode::asText).toList();
    if (old.deletes(znode.stat().getMzxid())) {
      return;
    }
    if (OldCatalog.EXPIRED_RUNS.equals(entry.run())) {
      if (mayHaveFailed(tx, entry.problem())) {
        // Neither their names nor their number is known. One that was never asked passes nothing.
        MemberTable.put(
            tx, open(tx), new MemberRow(entry.run(), 0, "", 0, true, 0, Tags.NONE, List.of()));
      }
    } else if (member != null) {
      // A rejection of its name is mended.
      MemberTable.put(
          tx,
          old.name(),
          member(
              member.run(),
              member.runId(),
              member.tarHash(),
              member.events(),
              member.tags(),
              warnings));
    } else if (warnings.isEmpty()) {
      reject(tx, entry.run(), entry.problem(), Instant.ofEpochMilli(znode.stat().getMtime()));
    }
  }

  /** The batch has had to keep a run that its deletion was meant for, and must not pass by it. */
  void leaveUnfinished(Transaction tx) {
    String message = "a later call has kept some of its runs from its deletion; delete it again";
    reject(tx, "unfinished-deletion", Rejections.problem("unfinished", message), old.start());
  }

  private void reject(Transaction tx, String name, JsonNode problem, Instant time) {
    Rejections.put(tx, open(tx), new Rejection(name, problem, time.toString(), 0));
  }

  /** For each suite, the entry has all the letters that some expired run had for each question. */
  private boolean mayHaveFailed(Transaction tx, JsonNode expired) {
    for (var suite : expired.path("statuses").properties()) {
      String version = suites.version(suite.getKey()).exactName();
      List<Question> questions =
          OldSuites.questions(version, SuiteTable.text(tx, version).orElse(""));
      String[] seen = suite.getValue().asText().split(",", -1);
      for (int at = 0; at < questions.size(); at++) {
        for (char letter : (at < seen.length ? seen[at] : "r").toCharArray()) {
          if (!questions.get(at).expect().isMetBy(DECIDED.getOrDefault(letter, Status.RUNNING))) {
            return true;
          }
        }
      }
    }
    return expired.has("too_many");
  }
}
