package io.cutcheck.previous.catalog;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.cutcheck.previous.catalog.BatchTable.Rejected;
import io.cutcheck.cluster.common.Unavailable;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Predicate;
import org.slf4j.LoggerFactory;

/**
 * Which statuses the expired runs of a batch had, so that a night which failed does not pass by the
 * runs that outlast them. That is one entry among its rejections, in the form of the warnings of a
 * run that it lacks: it is copied and deleted like those, and no listing shows it.
 *
 * <p>A batch that gains a run after that is no single night. Its name is in use for longer than the
 * retention time, and from then on it is judged by the runs that it has.
 */
public final class ExpiredRuns {
  /** No run can have this name. */
  public static final String NAME = "expired+runs";

  private static final String STATUSES = "statuses";
  private static final String TOO_MANY = "too_many";
  private static final String IN_USE = "in_use";
  private static final String STARTED = "started";
  private static final int MOST_BYTES = 32_000;

  private final Znodes znodes;
  private final List<CatalogListener> listeners;

  ExpiredRuns(Znodes znodes, List<CatalogListener> listeners) {
    this.znodes = znodes;
    this.listeners = listeners;
  }

  static String path(String batch) {
    return CatalogPaths.rejected(batch) + "/" + NAME;
  }

  /** Stands for the start of a batch that has expired. Unlike a deletion's id, it hits nothing. */
  static long idOfEnd(String batch, String started) {
    return SharedRecords.idOf("expired batch", batch + " " + started);
  }

  /** Comes before the run goes. Most runs bring no new status, and nothing is written. */
  void note(RunEntry run, List<CheckEntry> checks) throws Unavailable {
    ObjectNode problem = blank();
    ObjectNode statuses = problem.putObject(STATUSES);
    for (CheckEntry check : checks) {
      if (check.id().isSuite()) {
        // One that has not begun has no letters: all of them are running.
        String letters = check.record().statuses().toLowerCase(Locale.ROOT);
        statuses.put(
            check.id().name(), letters.isEmpty() ? "r" : String.join(",", letters.split("")));
      }
    }
    for (String batch : statuses.isEmpty() ? List.<String>of() : run.record().batches()) {
      add(batch, run.name(), problem, List.of());
    }
  }

  /** For each upload that the batch has accepted. One of a run that it had before shows nothing. */
  public void noteUpload(String batch, String run) throws Unavailable {
    if (znodes.read(path(batch)).orElse(null) instanceof Znode entry
        && !entry.as(Rejected.class).problem().has(IN_USE)
        && znodes.read(CatalogPaths.member(batch, run)).orElse(null) instanceof Znode member
        && member.created() > entry.changed()
        && !Joining.of(member).isRestored()) {
      add(batch, run, blank().put(IN_USE, true), List.of());
    }
  }

  /**
   * Adds what a copy of the entry knows. It brings no batch back, and does not go to a later one of
   * that name.
   *
   * @param started the batch's start in that copy, or null
   * @param cleared the ids that its deletions and expiries have named
   */
  void restore(String batch, Rejected saved, String started, Set<Long> cleared) throws Unavailable {
    String start = saved.problem().path(STARTED).asText(started);
    boolean hasGone =
        cleared.contains(SharedRecords.idOf(batch, start))
            || cleared.contains(idOfEnd(batch, start));
    if (znodes.read(CatalogPaths.batch(batch)).orElse(null) instanceof Znode root
        && (!hasGone || BatchTable.startOf(root).equals(start))
        && (started != null || !beganAfter(root, start))) {
      add(batch, null, saved.problem(), saved.ids());
    }
  }

  /** A note dates no batch, and its own has got its start back with any of its runs. */
  private static boolean beganAfter(Znode root, String start) {
    return start != null && Instant.parse(BatchTable.startOf(root)).isAfter(Instant.parse(start));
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

  /** All that either says, in whichever order they come. */
  private static ObjectNode both(JsonNode known, JsonNode more) {
    for (String flag : List.of(IN_USE, TOO_MANY)) {
      if (known.has(flag) || more.has(flag)) {
        return blank().put(flag, true);
      }
    }
    ObjectNode problem = blank();
    ObjectNode statuses = problem.putObject(STATUSES);
    if (known.get(STATUSES) instanceof ObjectNode earlier) {
      statuses.setAll(earlier);
    }
    for (var suite : more.path(STATUSES).properties()) {
      var seen = new ArrayList<>(lettersOf(known, suite.getKey()));
      List<String> others = lettersOf(more, suite.getKey());
      for (int at = 0; at < others.size(); at++) {
        if (at == seen.size()) {
          seen.add("");
        }
        for (String letter : others.get(at).split("")) {
          if (!seen.get(at).contains(letter)) {
            seen.set(at, seen.get(at) + letter);
          }
        }
      }
      statuses.put(suite.getKey(), String.join(",", seen));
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
   * It undoes no call, so no guard has a say.
   *
   * @param run that must be in the batch meanwhile, or null for a copy
   * @param ids that copy's
   */
  private void add(String batch, String run, JsonNode more, List<Long> ids) throws Unavailable {
    String needed = run == null ? CatalogPaths.batch(batch) : CatalogPaths.member(batch, run);
    for (int attempt = 0; attempt < Catalog.ATTEMPTS; attempt++) {
      Znode found = znodes.read(path(batch)).orElse(null);
      Rejected old = found == null ? null : found.as(Rejected.class);
      ObjectNode problem = both(old == null ? blank() : old.problem(), more);
      if (old != null && problem.equals(both(old.problem(), blank()))) {
        return;
      }
      Znode joined = znodes.read(needed).orElse(null);
      Znode root = znodes.read(CatalogPaths.batch(batch)).orElse(null);
      if (joined == null || root == null) {
        return;
      }
      problem.put(STARTED, BatchTable.startOf(root));
      long id = SharedRecords.idOf(run, joined.created() + " " + joined.createdMillis() + problem);
      // With that clock it goes as soon as the batch has no runs.
      var entry = new Rejected(NAME, problem, 0, ids.isEmpty() ? List.of(id) : ids);
      entry = old == null ? entry : entry.after(old);
      if (run != null && !problem.has(IN_USE)) {
        store(batch, entry); // First, since whoever finds a status in the entry stores no note.
      }
      var operations = new ArrayList<>(List.of(znodes.expect(needed, -1)));
      operations.add(
          old == null
              ? znodes.create(path(batch), entry)
              : znodes.set(path(batch), entry, found.version()));
      // Only a child that comes or goes moves the batch's membersVersion.
      operations.addAll(znodes.expectNone(CatalogPaths.rejected(batch) + "/+"));
      if (znodes.tree().commit(operations)) {
        return;
      }
    }
    throw Catalog.contended(batch);
  }

  /** Runs must expire on full disks too. Then only the next copy of the shared records has it. */
  private void store(String batch, Rejected entry) throws Unavailable {
    var copy = SharedRecords.ofRejection(batch, entry, new TreeMap<>());
    var note = new Note(Note.Kind.REJECTION, batch, entry.ids(), null, null, copy, null, null);
    try {
      for (CatalogListener listener : listeners) {
        listener.noted(note, List.of());
      }
    } catch (Unavailable e) {
      if (Thread.currentThread().isInterrupted()) {
        throw e;
      }
      LoggerFactory.getLogger(ExpiredRuns.class)
          .warn("runs of {} expire without a note: {}", batch, e.getMessage());
    }
  }
}
