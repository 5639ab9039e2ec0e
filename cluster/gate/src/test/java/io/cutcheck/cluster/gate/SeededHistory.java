package io.cutcheck.cluster.gate;

import io.cutcheck.cluster.common.Prefixes;
import io.cutcheck.cluster.gate.GateModel.Recorded;
import io.cutcheck.cluster.gate.GateModel.Sent;
import io.cutcheck.cluster.gate.history.KnownIssues;
import io.cutcheck.cluster.gate.history.ReadRecords;
import io.cutcheck.view.issues.Fingerprint;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.BinaryOperator;

/** Does the same to the real gate, on a catalog in memory, and to the {@link GateModel}. */
final class SeededHistory {
  private static final String NO_LINE = "";

  /** The exit codes of one gate. */
  record Exits(int real, int model) {}

  private record Named(String name, Recorded night) {}

  private record Kept(Sent batch, Baseline baseline) {}

  private final PlayedCatalog played = new PlayedCatalog();
  private final Map<String, Kept> batches = new LinkedHashMap<>();
  private final Set<Fingerprint> seen = new HashSet<>();

  /** By line, the oldest first. */
  private final Map<String, List<Named>> lines = new HashMap<>();

  /** By issue and line. */
  private final Map<String, Map<String, Map<Fingerprint, ModelRate>>> mutes = new TreeMap<>();

  /** By the issue that was merged. */
  private final Map<String, Set<Fingerprint>> merges = new HashMap<>();

  /** A name may be used again once its batch is deleted. */
  Exits gate(String name, Sent batch, Baseline baseline) throws Exception {
    String suite = PlayedCatalog.SUITE;
    played.use("x".equals(batch.asked()) ? suite.substring(0, suite.indexOf("[y]")) : suite);
    played.add(name, batch.runs(), batch.asked(), batch.failing());
    played.batches.declare(played.now(), name, baseline, batch.runs() + (batch.whole() ? 0 : 1));
    batches.put(name, new Kept(batch, baseline));
    seen.addAll(batch.failing().keySet());

    String line = baseline.nightsOf();
    List<Named> earlier = lines.computeIfAbsent(line, _ -> new ArrayList<>());
    var before = new ArrayList<>(earlier.stream().map(Named::night).toList());
    for (int at = earlier.size() - 1; at >= 0 && earlier.get(at).name.equals(name); at--) {
      before.set(at, before.get(at).asAttempt());
    }
    KnownIssues known = known();
    var rates = new HashMap<Fingerprint, GateModel.Muted>();
    mutes.forEach(
        (issue, byLine) -> {
          Set<Fingerprint> members = merges.containsKey(issue) ? Set.of() : membersOf(known, issue);
          byLine.getOrDefault(line, byLine.get(NO_LINE)).entrySet().stream()
              .filter(it -> members.contains(it.getKey()))
              .forEach(
                  it ->
                      rates.put(
                          it.getKey(),
                          new GateModel.Muted(it.getValue(), byLine.containsKey(line))));
        });
    Recorded night = new GateModel(before, rates, List.copyOf(merges.values())).judge(batch);
    night.closed().addAll(modelOf(line).closedBy(batch));
    int exit = night.told().isEmpty() ? batch.whole() ? 0 : 3 : 1;
    if (baseline.line() != null) {
      earlier.add(new Named(name, night));
    }
    return new Exits(played.gate(name, baseline), exit);
  }

  boolean excuses(String batch, Fingerprint print) throws Exception {
    return played.batches.digests().report(batch, "s", Baseline.NONE, 0, "").excused().stream()
        .anyMatch(it -> print.equals(new Fingerprint(it.question(), it.key())));
  }

  void delete(String name) throws Exception {
    played.delete(name);
    batches.remove(name);
  }

  void mute(Fingerprint print) throws Exception {
    played.batches.issues().mute(played.now(), "s", print.id(), null);
    Set<Fingerprint> issue = membersOf(known(), issueOf(print));
    var rates =
        mutes.computeIfAbsent(issueOf(print), _ -> new HashMap<>(Map.of(NO_LINE, Map.of())));
    var found = new HashMap<String, Map<Fingerprint, ModelRate>>();
    lines.forEach(
        (line, nights) -> {
          var own = GateModel.ratesOf(issue, nights.stream().map(it -> it.night.batch()).toList());
          if (!own.isEmpty()) {
            own.keySet().removeIf(modelOf(line)::hasEnded);
            found.put(line, own);
          }
        });
    var general =
        GateModel.ratesOf(
            issue,
            batches.values().stream()
                .filter(it -> it.baseline.base() == null)
                .map(Kept::batch)
                .toList());
    found.put(
        NO_LINE,
        general.isEmpty()
            ? GateModel.ratesOf(issue, batches.values().stream().map(Kept::batch).toList())
            : general);
    found.remove(NO_LINE, Map.of());
    var higher =
        BinaryOperator.maxBy(
            Comparator.comparingDouble(ModelRate::share).thenComparingInt(it -> -it.runs()));
    found.forEach(
        (line, its) ->
            its.replaceAll(
                (it, rate) ->
                    higher.apply(rates.getOrDefault(line, Map.of()).getOrDefault(it, rate), rate)));
    rates.putAll(found);
  }

  /** Without mutes and merges, and with no night taken for an attempt. */
  private GateModel modelOf(String line) {
    return new GateModel(lines.get(line).stream().map(Named::night).toList(), Map.of(), List.of());
  }

  /** Returns the fingerprints that it closes. */
  Set<Fingerprint> resolve(Fingerprint print) throws Exception {
    played.batches.issues().resolve(played.now(), "s", print.id(), null);
    KnownIssues known = known();
    Set<Fingerprint> issue = membersOf(known, issueOf(print));
    issue.forEach(it -> mutes.remove(known.issueOf(it).orElseThrow()));
    lines.values().forEach(nights -> nights.getLast().night.resolved().addAll(issue));
    return issue;
  }

  void unmute(Fingerprint print) throws Exception {
    played.batches.issues().unmute(played.now(), "s", print.id());
    mutes.remove(issueOf(print));
    mutes.remove(known().issueOf(print).orElseThrow());
  }

  /** It undoes the merge that there is, or else merges these two if they are of two issues. */
  void toggleMerge(Fingerprint part, Fingerprint into) throws Exception {
    if (!merges.isEmpty()) {
      played.batches.issues().unmerge(played.now(), "s", merges.keySet().iterator().next());
      merges.clear();
    } else if (!shownAs(part).equals(shownAs(into))) {
      played.batches.issues().merge(played.now(), "s", part.id(), into.id(), null);
      merges.put(known().issueOf(part).orElseThrow(), membersOf(known(), issueOf(into)));
    }
  }

  /** Those that a person can find in the list of issues. */
  List<Fingerprint> listed() {
    return batches.values().stream()
        .flatMap(it -> it.batch.failing().keySet().stream())
        .distinct()
        .sorted(Comparator.comparing(Fingerprint::toString))
        .toList();
  }

  private String shownAs(Fingerprint print) throws Exception {
    return played.batches.issues().describe("s", print.id(), Prefixes.ANY).id();
  }

  /** Which failures a person means by an issue is all that the model takes from the real one. */
  private Set<Fingerprint> membersOf(KnownIssues known, String issue) {
    return GateModel.where(
        seen, it -> issue.equals(known.issueOf(it).map(known::shownAs).orElse(null)));
  }

  private String issueOf(Fingerprint print) throws Exception {
    return known().shownAs(known().issueOf(print).orElseThrow());
  }

  private KnownIssues known() throws Exception {
    return new KnownIssues(played.catalog.read(new ReadRecords("s", null, 0)).issues());
  }
}
