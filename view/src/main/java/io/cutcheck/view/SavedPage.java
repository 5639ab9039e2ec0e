package io.cutcheck.view;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.PropertyNamingStrategies;
import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.fasterxml.jackson.databind.util.RawValue;
import io.cutcheck.check.CheckOptions;
import io.cutcheck.check.Checker;
import io.cutcheck.check.MessageIds;
import io.cutcheck.check.diagnosis.Diagnoser;
import io.cutcheck.check.diagnosis.Diagnosis;
import io.cutcheck.query.Outcome;
import io.cutcheck.query.Question;
import io.cutcheck.query.Rejection;
import io.cutcheck.query.Report;
import io.cutcheck.query.RunResult;
import io.cutcheck.query.Status;
import io.cutcheck.query.Suite;
import io.cutcheck.query.Verdict;
import io.cutcheck.trace.Limits;
import io.cutcheck.trace.RejectedRun;
import io.cutcheck.trace.RunSource;
import io.cutcheck.trace.RunTags;
import io.cutcheck.trace.Trace;
import io.cutcheck.trace.Traces;
import io.cutcheck.view.diagram.DiagramRequest;
import io.cutcheck.view.diagram.DiagramWindow;
import io.cutcheck.view.diagram.SpaceTimeDiagram;
import io.cutcheck.view.digest.BatchDigest;
import io.cutcheck.view.digest.DigestAccumulator;
import io.cutcheck.view.digest.QuestionCosts;
import io.cutcheck.view.digest.VerdictSummary;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CancellationException;
import java.util.stream.Stream;

/**
 * Builds the page as one HTML file that includes its data, to attach to a ticket. It counts every
 * run, and has the reports and diagrams of as many as fit: first those that fail in a way that none
 * before did.
 */
public final class SavedPage {
  /** What reports and diagrams may take between them. */
  public static final int MOST_BYTES = 4 << 20;

  private static final int MOST_RUNS = 20;
  private static final int MOST_NAMES = 20;
  private static final ObjectMapper JSON =
      new ObjectMapper().setPropertyNamingStrategy(PropertyNamingStrategies.SNAKE_CASE);

  private record Kept(Report report, Optional<RunSource> logs) {}

  private final Suite suite;
  private final Limits limits;
  private final DigestAccumulator accumulator;
  private final List<Kept> novel = new ArrayList<>();
  private final List<Kept> others = new ArrayList<>();
  private final Map<String, Integer> names = new HashMap<>();
  private final Set<String> troubles = new HashSet<>();
  private final ObjectNode answers = JSON.createObjectNode();
  private long room = MOST_BYTES;

  /** Windows with every event are large, so they get only the room that all else leaves. */
  private final Map<String, String> fullWindows = new LinkedHashMap<>();

  private long fullWindowBytes;

  private String batch = "Results";
  private String version = "suite";
  private Map<String, String> tags = Map.of();
  private JsonNode judged = JSON.createObjectNode();
  private int exit;

  public SavedPage(Suite suite, Limits limits) {
    this.suite = suite;
    this.limits = limits;
    this.accumulator = DigestAccumulator.ofCommand(suite, MOST_NAMES);
  }

  /**
   * Says where a cluster has the runs, and which tags they were all given.
   *
   * @param batchName null if they are in no batch
   */
  public void describe(String batchName, String suiteName, Map<String, String> tagsOfAll) {
    batch = batchName == null ? batch : batchName;
    version = suiteName;
    tags = tagsOfAll;
  }

  /** The page then shows the whole batch's counts and standing, from its digest. */
  public void addGate(JsonNode digest) {
    judged = digest;
  }

  /** The command's exit code. It may have failed for what no run shows, or before its gate. */
  public void addExit(int code) {
    exit = code;
  }

  /** Without its logs a run gets no diagrams. */
  public void add(RunResult result, Optional<RunSource> logs) {
    // Two folders may have one name, and a link must not lead to the other's report.
    String name = result.run();
    while (names.putIfAbsent(name, 1) != null) {
      name = result.run() + " (" + names.merge(result.run(), 1, Integer::sum) + ")";
    }
    switch (result) {
      case Rejection rejection ->
          accumulator.addWithout(
              BatchDigest.Kind.REJECTED, rejection.problems().getFirst().toString(), name);
      case Report whole -> {
        List<Verdict> bare = whole.verdicts().stream().map(SavedPage::withoutProof).toList();
        Report report = whole.withRun(name).withVerdicts(bare);
        accumulator.add(report, tagsOf(logs));
        accumulator.addCosts(QuestionCosts.of(whole));
        List<Kept> kept = novel.size() < MOST_RUNS && isNovel(report) ? novel : others;
        if (kept.size() < MOST_RUNS) {
          kept.add(new Kept(report, logs));
        }
      }
    }
  }

  private List<String> tagsOf(Optional<RunSource> logs) {
    var all = new TreeMap<String, String>();
    try {
      if (logs.isPresent()) {
        all.putAll(RunTags.of(logs.get(), limits));
      }
    } catch (IOException | RejectedRun changedSince) {
      all.clear(); // Its verdicts stand without them.
    }
    all.putAll(tags);
    return all.entrySet().stream().map(tag -> tag.getKey() + "=" + tag.getValue()).toList();
  }

  /** The tool failed on this run. */
  public void addFailure(String run) {
    accumulator.addWithout(BatchDigest.Kind.UNCHECKED, "cutcheck failed on it", run);
  }

  /** A cluster has this run, and nobody waited for its verdicts. */
  public void addUnawaited(String run) {
    accumulator.addWithout(BatchDigest.Kind.UNCHECKED, "submitted without --wait", run);
  }

  private boolean isNovel(Report report) {
    boolean found = false;
    for (Verdict verdict : report.verdicts()) {
      VerdictSummary note = VerdictSummary.of(verdict);
      found |= verdict.isUnexpected() && troubles.add(verdict.name() + "\n" + note.key());
    }
    return found;
  }

  private static Verdict withoutProof(Verdict verdict) {
    Outcome outcome =
        verdict.outcome() instanceof Outcome.Avoidable avoidable
            ? new Outcome.Avoidable(avoidable.method(), Optional.empty())
            : verdict.outcome();
    var details = new LinkedHashMap<>(verdict.details());
    details.remove("proof");
    return new Verdict(
        verdict.name(),
        verdict.query(),
        verdict.expect(),
        verdict.skew(),
        outcome,
        verdict.warnings(),
        details,
        Map.of());
  }

  /** Reads again, one at a time, the runs that get diagrams. */
  public String html() throws IOException {
    ObjectNode digest = JSON.valueToTree(accumulator.digest(batch, version));
    // A shard that was not gated says nothing of the gate, which comes after the last of them.
    boolean hasStanding = !"preview".equals(judged.at("/gate/source").asText());
    (hasStanding
            ? Stream.of("gate", "short", "since", "tags", "issues", "dormant")
            : Stream.of("short"))
        .filter(judged::has)
        .forEach(field -> digest.set(field, judged.get(field)));
    for (JsonNode ofTheBatch : judged.path("queries")) {
      digest
          .path("queries")
          .valueStream()
          .filter(row -> row.path("name").equals(ofTheBatch.path("name")))
          .forEach(row -> ((ObjectNode) row).set("unreached", ofTheBatch.get("unreached")));
    }
    answers.set("digest", digest);
    answers.put("exit", exit);
    if (judged.has("failed")) {
      ObjectNode whole = answers.putObject("whole");
      Stream.of("runs", "failed", "doubtful", "running")
          .forEach(field -> whole.set(field, judged.get(field)));
      whole.put(
          "rejected",
          judged
              .path("notices")
              .valueStream()
              .filter(it -> "rejected".equals(it.path("kind").asText()))
              .mapToInt(it -> it.path("count").asInt())
              .sum());
    }
    List<Kept> saved = new ArrayList<>();
    for (Kept kept : Stream.concat(novel.stream(), others.stream()).toList()) {
      if (room > MOST_BYTES / 2 && save("report/" + kept.report().run(), kept.report().toJson())) {
        saved.add(kept);
      }
    }
    ArrayNode withoutLogs = answers.putArray("without_logs");
    for (Kept kept : saved) {
      if (kept.logs().isEmpty() || !draw(kept)) {
        withoutLogs.add(kept.report().run());
      }
    }
    fullWindows.forEach(this::save);
    return PageAssets.savedDocument(JSON.writeValueAsString(answers));
  }

  /** Returns false if that fails, as when the logs have changed. It must not cost the verdicts. */
  private boolean draw(Kept kept) {
    List<Verdict> verdicts = kept.report().verdicts();
    if (room <= 0 || verdicts.stream().noneMatch(Verdict::isUnexpected)) {
      return true;
    }
    try {
      Trace trace = Traces.read(kept.logs().get(), limits);
      Checker checker = new Checker(trace, MessageIds.in(kept.logs().get(), limits));
      Diagnoser diagnoser = new Diagnoser(trace, checker, CheckOptions.DEFAULT);
      // Witnesses first, since they say the most.
      for (Status status : List.of(Status.HELD, Status.AVOIDABLE, Status.NEVER_HELD)) {
        for (int index = 0; index < verdicts.size() && room > 0; index++) {
          Verdict verdict = verdicts.get(index);
          if (verdict.isUnexpected() && verdict.status() == status) {
            Question question = suite.questions().get(index);
            String key = kept.report().run() + "/" + verdict.name();
            Diagnosis diagnosis =
                Diagnosis.in(verdict).orElseGet(() -> diagnoser.diagnose(question, verdict, false));
            save("diagnosis/" + key, new String(diagnosis.toBytes(), UTF_8));
            SpaceTimeDiagram diagram =
                diagnosis
                    .nearest()
                    .map(miss -> SpaceTimeDiagram.ofNearMiss(trace, question.query(), miss))
                    .orElseGet(
                        () ->
                            SpaceTimeDiagram.of(
                                trace,
                                question,
                                status == Status.AVOIDABLE
                                    ? checker.check(question, CheckOptions.DEFAULT.withProofs(true))
                                    : verdict));
            saveWindows(key, diagram, kept.logs().get());
          }
        }
      }
      return true;
    } catch (CancellationException e) {
      throw e;
    } catch (IOException | RejectedRun | RuntimeException _) {
      return false;
    }
  }

  /** The opening window, and the same lanes with all their events. */
  private void saveWindows(String key, SpaceTimeDiagram diagram, RunSource logs)
      throws IOException, RejectedRun {
    DiagramWindow opening = diagram.window(DiagramRequest.OPENING, logs, limits);
    if (save("diagram/" + key, JSON.writeValueAsString(opening))
        && !opening.scope().equals("all")
        && fullWindowBytes < room) {
      var request = DiagramRequest.everything(List.of(), null, DiagramRequest.OPENING.columns());
      String json = JSON.writeValueAsString(diagram.window(request, logs, limits));
      fullWindows.put("diagram/" + key + "/all", json);
      fullWindowBytes += json.length();
    }
  }

  /** The first answer that does not fit is the last one tried. */
  private boolean save(String key, String json) {
    room -= PageAssets.embedded(json).getBytes(UTF_8).length;
    if (room >= 0) {
      answers.putRawValue(key, new RawValue(json));
    }
    return room >= 0;
  }
}
