package io.cutcheck.view.digest;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.cutcheck.query.Question;
import io.cutcheck.query.Suite;
import io.cutcheck.view.issues.Fingerprint;
import io.cutcheck.view.issues.NightFailures;
import io.cutcheck.view.issues.NightFailures.Failure;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.SortedSet;
import java.util.TreeSet;
import java.util.UUID;
import java.util.function.Predicate;

/**
 * Joins the failures that a night's runs have under several versions of one suite. Each run counts
 * once, and so does a failure that several versions find in it.
 */
public final class NightVersions {
  /**
   * Which count, where several of a run's versions have a question of one name.
   *
   * @param preferred null if all do
   */
  public record Wordings(SortedSet<String> preferred) {
    /** For a list, from which no failure may be missing. */
    public static final Wordings ALL = new Wordings(null);

    /**
     * For telling what is new in this suite: an experiment's failure must not make the real one
     * old. Versions count that word a question as it does, or else a failure that all have.
     */
    public static Wordings of(Suite suite) {
      return new Wordings(new TreeSet<>(suite.questions().stream().map(Wordings::id).toList()));
    }

    static String id(Question question) {
      String all =
          List.of(
                  question.name(),
                  question.expect().word(),
                  question.skew(),
                  question.query().text())
              .toString();
      return UUID.nameUUIDFromBytes(all.getBytes(UTF_8)).toString();
    }

    /** Short, and the same for equal ones. */
    public UUID hash() {
      return UUID.nameUUIDFromBytes(String.valueOf(preferred).getBytes(UTF_8));
    }

    public boolean areAll() {
      return preferred == null;
    }
  }

  /**
   * What one version found.
   *
   * @param asked each question's wording, by its name
   * @param open the questions that one of its runs has not decided
   * @param decided for each question, whether one of its runs has
   * @param failures for each of its runs
   */
  record Part(
      String suite,
      Map<String, String> asked,
      Set<String> open,
      Map<String, Predicate<String>> decided,
      Map<String, List<Failure>> failures) {}

  private final List<Part> parts = new ArrayList<>();

  /** By run, the failures that don't count. */
  private final Map<String, List<Failure>> doubted = new HashMap<>();

  /** The preferred versions come first. */
  public void add(String suite, DigestAccumulator counted) {
    add(suite, counted, Set.of());
  }

  /** Of the runs in doubt only the passes count. What they fail is left open. */
  public void add(String suite, DigestAccumulator counted, Set<String> inDoubt) {
    Part all = counted.part(suite);
    var open = new HashSet<>(all.open());
    var failures = new LinkedHashMap<>(all.failures());
    for (var run : failures.entrySet()) {
      if (inDoubt.contains(run.getKey())) {
        doubted.computeIfAbsent(run.getKey(), _ -> new ArrayList<>()).addAll(run.getValue());
        run.setValue(List.of()).forEach(failure -> open.add(failure.fingerprint().question()));
      }
    }
    parts.add(new Part(suite, all.asked(), open, all.decided(), failures));
  }

  public NightFailures join(String batch, Wordings wordings) {
    Set<String> asked = new HashSet<>();
    Set<String> runs = new LinkedHashSet<>();
    for (Part part : parts) {
      asked.addAll(part.asked().keySet());
      runs.addAll(part.failures().keySet());
    }

    var night = new NightFailures(batch, parts.isEmpty() ? "" : parts.getFirst().suite(), asked);
    parts.forEach(part -> part.open().forEach(night::addOpen));
    Map<List<Object>, Boolean> counted = new HashMap<>();
    for (String run : runs) {
      Set<String> unasked = new HashSet<>(asked);
      Map<Fingerprint, Failure> found = new LinkedHashMap<>();
      Map<Fingerprint, String> versions = new LinkedHashMap<>();
      List<Part> ofRun = parts.stream().filter(part -> part.failures().containsKey(run)).toList();
      for (Part part : ofRun) {
        for (Failure failure : part.failures().get(run)) {
          if (wordings.areAll()
              || counted.computeIfAbsent(
                  List.of(part.suite(), failure.fingerprint()),
                  _ -> counts(failure.fingerprint(), part, wordings, night))) {
            found.putIfAbsent(failure.fingerprint(), failure);
            versions.putIfAbsent(failure.fingerprint(), part.suite());
          }
        }
        unasked.removeAll(part.asked().keySet());
      }
      night.add(run, List.copyOf(found.values()), versions);
      unasked.forEach(night::addOpen);
      doubted.getOrDefault(run, List.of()).forEach(night::addInDoubt);
    }
    night.noteDecided(question -> deciding(question, List.copyOf(runs), wordings));
    return night;
  }

  /** Another wording's passes count only in a night that lacks the preferred one. */
  private BitSet deciding(String question, List<String> runs, Wordings wordings) {
    List<Part> asking = parts.stream().filter(part -> part.asked().containsKey(question)).toList();
    List<Part> alike =
        asking.stream()
            .filter(
                part ->
                    wordings.areAll() || wordings.preferred().contains(part.asked().get(question)))
            .toList();
    var deciding = new BitSet();
    for (Part part : alike.isEmpty() ? asking : alike) {
      for (int at = 0; at < runs.size(); at++) {
        if (part.failures().containsKey(runs.get(at))
            && part.decided().get(question).test(runs.get(at))) {
          deciding.set(at);
        }
      }
    }
    return deciding;
  }

  /** Whether a failure that this version found counts for the night. */
  private boolean counts(Fingerprint print, Part finder, Wordings wordings, NightFailures night) {
    String question = print.question();
    // A report that is not read yet keeps the night from being judged, so it always counts.
    if (print.key() == null || wordings.preferred().contains(finder.asked().get(question))) {
      return true;
    }
    night.noteOtherWording();
    return parts.stream()
        .map(part -> part.asked().get(question))
        .filter(Objects::nonNull)
        .allMatch(
            wording ->
                !wordings.preferred().contains(wording)
                    && parts.stream()
                        .filter(part -> wording.equals(part.asked().get(question)))
                        .flatMap(part -> part.failures().values().stream())
                        .flatMap(List::stream)
                        .anyMatch(failure -> failure.fingerprint().equals(print)));
  }
}
