package io.cutcheck.cluster.catalog;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.cutcheck.cluster.catalog.BatchTable.Rejected;
import io.cutcheck.cluster.common.Unavailable;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.function.Predicate;
import java.util.function.UnaryOperator;

/**
 * Which statuses the expired runs of a batch had, so that a night which failed does not pass by the
 * runs that outlast them. That is one entry among its rejections, in the form of the warnings of a
 * run that it lacks: it is copied and deleted like those, and no listing shows it.
 *
 * <p>A batch that gets an upload after that is no single night. Its name is in use for longer than
 * the retention time, and from then on it is judged by the runs that it has.
 */
public final class ExpiredRuns {
  /** No run can have this name. */
  public static final String NAME = "expired+runs";

  private static final String STATUSES = "statuses";
  private static final String TOO_MANY = "too_many";
  private static final String IN_USE = "in_use";
  private static final int MOST_BYTES = 32_000;

  private final Znodes znodes;

  ExpiredRuns(Znodes znodes) {
    this.znodes = znodes;
  }

  static String path(String batch) {
    return CatalogPaths.rejected(batch) + "/" + NAME;
  }

  /** Comes before the run goes. Most runs bring no new status, and nothing is written. */
  void note(RunEntry run, List<CheckEntry> checks) throws Unavailable {
    List<CheckEntry> suites = checks.stream().filter(check -> check.id().isSuite()).toList();
    for (String batch : suites.isEmpty() ? List.<String>of() : run.record().batches()) {
      change(batch, run.name(), known -> with(known, suites));
    }
  }

  /** For each upload that the batch has accepted. */
  public void noteUpload(String batch, String run) throws Unavailable {
    change(batch, run, known -> known == null ? null : blank().put(IN_USE, true));
  }

  /**
   * Whether a run that has expired may have kept the batch from passing. The batch's runs must have
   * been read before.
   *
   * @param passing for each question of the suite, which letters of statuses pass
   */
  public boolean mayHaveFailed(String batch, String suite, List<Predicate<String>> passing)
      throws Unavailable {
    JsonNode known =
        znodes.read(path(batch)).map(it -> it.as(Rejected.class).problem()).orElse(blank());
    List<String> seen = lettersOf(known, suite);
    for (int at = 0; at < passing.size() && !seen.isEmpty(); at++) {
      if (at >= seen.size()
          || !List.of(seen.get(at).split("")).stream().allMatch(passing.get(at))) {
        return true;
      }
    }
    return known.has(TOO_MANY);
  }

  /** For each question, all that some run had. */
  private static List<String> lettersOf(JsonNode known, String suite) {
    JsonNode text = known.path(STATUSES).path(suite);
    return text.isTextual() ? List.of(text.asText().split(",", -1)) : List.of();
  }

  private static JsonNode with(JsonNode known, List<CheckEntry> checks) {
    if (known != null && known.has(TOO_MANY)) {
      return known;
    }
    ObjectNode problem = blank();
    ObjectNode statuses = problem.putObject(STATUSES);
    if (known != null && known.get(STATUSES) instanceof ObjectNode earlier) {
      statuses.setAll(earlier);
    }
    for (CheckEntry check : checks) {
      String suite = check.id().name();
      // One that has not begun has no letters: all of them are running.
      String letters = check.record().statuses().toLowerCase(Locale.ROOT);
      letters = letters.isEmpty() ? "r" : letters;
      var seen = new ArrayList<>(lettersOf(problem, suite));
      for (int at = 0; at < letters.length(); at++) {
        String letter = letters.substring(at, at + 1);
        if (at == seen.size()) {
          seen.add(letter);
        } else if (!seen.get(at).contains(letter)) {
          seen.set(at, seen.get(at) + letter);
        }
      }
      statuses.put(suite, String.join(",", seen));
    }
    return CatalogJson.toBytes(problem).length > MOST_BYTES ? blank().put(TOO_MANY, true) : problem;
  }

  private static ObjectNode blank() {
    String message = "runs of this batch have expired";
    ObjectNode problem = JsonNodeFactory.instance.objectNode().put("code", "expired");
    problem.put("message", message).putArray("warnings").add(message);
    return problem;
  }

  /**
   * While the run is in the batch. It undoes no call, so no guard has a say.
   *
   * @param change takes and gives null for no entry
   */
  private void change(String batch, String run, UnaryOperator<JsonNode> change) throws Unavailable {
    String member = CatalogPaths.member(batch, run);
    for (int attempt = 0; attempt < Catalog.ATTEMPTS; attempt++) {
      Znode found = znodes.read(path(batch)).orElse(null);
      Rejected old = found == null ? null : found.as(Rejected.class);
      if (old != null && old.problem().has(IN_USE)) {
        return;
      }
      JsonNode problem = change.apply(old == null ? null : old.problem());
      if (problem == null || old != null && problem.equals(old.problem())) {
        return;
      }
      Znode joined = znodes.read(member).orElse(null);
      if (joined == null) {
        return;
      }
      long id = SharedRecords.idOf(run, joined.created() + " " + joined.createdMillis() + problem);
      // With that clock it goes as soon as the batch has no runs.
      var entry = new Rejected(NAME, problem, 0, List.of(id));
      var operations = new ArrayList<>(List.of(znodes.expect(member, -1)));
      operations.add(
          old == null
              ? znodes.create(path(batch), entry)
              : znodes.set(path(batch), entry.after(old), found.version()));
      // Only a child that comes or goes moves the batch's membersVersion.
      operations.addAll(znodes.expectNone(CatalogPaths.rejected(batch) + "/+"));
      if (znodes.tree().commit(operations)) {
        return;
      }
    }
    throw Catalog.contended(batch);
  }
}
