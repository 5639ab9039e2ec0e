package io.cutcheck.cluster.gate.issues;

import io.cutcheck.cluster.catalog.Catalog;
import io.cutcheck.cluster.catalog.Query;
import io.cutcheck.cluster.catalog.Rows;
import io.cutcheck.cluster.catalog.call.Call;
import io.cutcheck.cluster.catalog.gate.IssueRow;
import io.cutcheck.cluster.catalog.gate.IssueTable;
import io.cutcheck.cluster.catalog.gate.MergeIssue;
import io.cutcheck.cluster.catalog.gate.MuteIssue;
import io.cutcheck.cluster.catalog.gate.ResolveIssue;
import io.cutcheck.cluster.common.Prefixes;
import io.cutcheck.cluster.common.Unavailable;
import io.cutcheck.cluster.gate.GateProblem;
import io.cutcheck.cluster.gate.history.ReadRecords;
import io.cutcheck.cluster.gate.issues.IssueLister.Listing;
import io.cutcheck.view.issues.Fingerprint;
import io.cutcheck.view.issues.Issue;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;

/**
 * Lists, resolves, mutes and merges a suite's issues. A suite goes by its bare name, and a note may
 * be null.
 */
public final class IssueService {
  /**
   * The first of a suite's issues.
   *
   * @param ungrouped how many failures have no fingerprint yet
   */
  public record Issues(int count, int ungrouped, List<Issue> issues) {}

  /** By suite, the issues whose mutes an older version has stored, without rates. */
  public record FindOldMutes() implements Query<Map<String, List<String>>> {
    @Override
    public Map<String, List<String>> read(Rows rows) {
      var found = new TreeMap<String, List<String>>();
      IssueTable.all(rows)
          .filter(
              it ->
                  it.value().mute().value() instanceof IssueRow.Mute mute
                      && mute.unratedSince() != null)
          .forEach(
              it -> found.computeIfAbsent(it.text(0), _ -> new ArrayList<>()).add(it.value().id()));
      return found;
    }
  }

  private final Catalog catalog;
  private final IssueLister lister;
  private final IssueTracer tracer;

  public IssueService(Catalog catalog, IssueLister lister, IssueTracer tracer) {
    this.catalog = catalog;
    this.lister = lister;
    this.tracer = tracer;
  }

  public Issues list(String suite, Prefixes readable, int limit)
      throws Unavailable, InterruptedException {
    Listing listing = lister.list(suite, readable);
    List<Issue> all = listing.issues();
    return new Issues(all.size(), listing.ungrouped(), all.stream().limit(limit).toList());
  }

  /** The issue as a part of which that one, or a fingerprint with that id, is shown. */
  public Issue describe(String suite, String id, Prefixes readable)
      throws Unavailable, InterruptedException {
    return describe(lister.list(suite, readable), id);
  }

  /** It lists so many runs, and only looks at the batches that are readable. */
  public IssueOrigin origin(String suite, String id, Prefixes readable, int limit)
      throws Unavailable, InterruptedException {
    Listing listing = lister.list(suite, readable);
    return tracer.trace(suite, listing, describe(listing, id), readable, limit);
  }

  private static Issue describe(Listing listing, String id) {
    String shown = listing.known().shownAs(find(listing, id));
    return listing.issues().stream()
        .filter(issue -> issue.id().equals(shown))
        .findFirst()
        .orElseThrow(() -> missing(listing, "batch with the issue " + shown + " any more"));
  }

  /**
   * Closes the fingerprints that it has now, so that one run with any of them fails the gate.
   *
   * @param line null for every line
   */
  public void resolve(Call call, String suite, String id, String line)
      throws Unavailable, InterruptedException {
    Listing listing = lister.list(suite, Prefixes.ANY);
    String shown = listing.known().shownAs(find(listing, id));
    Map<String, List<String>> parts = parts(listing, shown);
    parts.putIfAbsent(shown, List.of());
    listing
        .known()
        .merged()
        .getOrDefault(shown, List.of())
        .forEach(it -> parts.putIfAbsent(it.id(), List.of()));
    if (!catalog.execute(new ResolveIssue(call, suite, shown, parts, line))) {
      throw GateProblem.notFound("night of %s on the line %.100s".formatted(suite, line));
    }
  }

  /** Excuses the failures that it has now, at the rates that they have now. */
  public void mute(Call call, String suite, String id, String note)
      throws Unavailable, InterruptedException {
    mute(call, suite, id, note, false);
  }

  /**
   * @param anyCause whether to excuse every failure of its questions, up to their rate
   */
  public void mute(Call call, String suite, String id, String note, boolean anyCause)
      throws Unavailable, InterruptedException {
    Listing listing = lister.list(suite, Prefixes.ANY);
    String shown = listing.known().shownAs(find(listing, id));
    var mute =
        new IssueRow.Mute(
            note,
            new MuteMeasurement(catalog, suite, listing, shown).now(anyCause),
            null,
            call.actor().isEmpty() ? null : call.actor(),
            anyCause,
            true);
    if (mute.failures().isEmpty()
        && prints(listing, shown).isEmpty()
        && listing.known().mute(shown).isEmpty()) {
      throw missing(listing, "batch with the issue " + shown + " any more");
    }
    catalog.execute(new MuteIssue(call, suite, shown, parts(listing, shown), mute));
  }

  public void unmute(Call call, String suite, String id) throws Unavailable, InterruptedException {
    Listing listing = lister.list(suite, Prefixes.ANY);
    String named = find(listing, id);
    String shown = listing.known().shownAs(named);
    catalog.execute(new MuteIssue(call, suite, shown, parts(listing, shown), null));
    // A mute from before its merge would count again once it is taken out.
    if (!named.equals(shown) && listing.known().mute(named).isPresent()) {
      catalog.execute(new MuteIssue(call, suite, named, Map.of(), null));
    }
  }

  public void merge(Call call, String suite, String id, String into, String note)
      throws Unavailable, InterruptedException {
    Listing listing = lister.list(suite, Prefixes.ANY);
    String part = find(listing, id);
    String whole = listing.known().shownAs(find(listing, into));
    Map<String, List<String>> both = parts(listing, listing.known().shownAs(part));
    both.putAll(parts(listing, whole));
    var prints =
        new TreeSet<String>(listing.known().fingerprints(Set.copyOf(List.of(part, whole))));
    both.values().forEach(prints::addAll);
    var merge = new IssueRow.Merge(whole, note, List.copyOf(prints));
    if (!catalog.execute(new MergeIssue(call, suite, part, both, merge))) {
      throw new GateProblem(409, "an issue can't be merged into itself, or into a part of itself");
    }
  }

  public void unmerge(Call call, String suite, String id) throws Unavailable, InterruptedException {
    Listing listing = lister.list(suite, Prefixes.ANY);
    String part = find(listing, id);
    catalog.execute(
        new MergeIssue(call, suite, part, parts(listing, listing.known().shownAs(part)), null));
  }

  /** Gives the mutes of an older version their rates, once all failures have their fingerprints. */
  public void rateOldMutes() throws Unavailable, InterruptedException {
    Call call = Call.at(catalog.barrier());
    for (var suite : catalog.read(new FindOldMutes()).entrySet()) {
      if (!catalog.read(new ReadRecords(suite.getKey(), null, 0)).exists()) {
        continue;
      }
      Listing listing = lister.list(suite.getKey(), Prefixes.ANY);
      for (String id : suite.getValue()) {
        IssueRow.Mute old = listing.known().mute(id).orElse(null);
        if (old != null && old.unratedSince() != null) {
          var failures =
              new MuteMeasurement(catalog, suite.getKey(), listing, id).asOf(old.unratedSince());
          catalog.execute(
              new MuteIssue(
                  call,
                  suite.getKey(),
                  id,
                  parts(listing, id),
                  new IssueRow.Mute(old.note(), failures, null)));
        }
      }
    }
  }

  private static List<Fingerprint> prints(Listing listing, String shown) {
    return listing.all() == null
        ? List.of()
        : listing.all().members().getOrDefault(shown, List.of());
  }

  /** By the ids of an issue and of those merged into it, their fingerprints' ids. */
  private static Map<String, List<String>> parts(Listing listing, String shown) {
    var parts = new TreeMap<String, List<String>>();
    for (Fingerprint print : prints(listing, shown)) {
      parts.computeIfAbsent(listing.all().issueOf(print), _ -> new ArrayList<>()).add(print.id());
    }
    return parts;
  }

  /** A digest may name an issue after another of its fingerprints than the list does. */
  private static String find(Listing listing, String id) {
    return listing
        .known()
        .find(id)
        .or(
            () ->
                Optional.ofNullable(listing.all()).stream()
                    .flatMap(all -> all.members().values().stream())
                    .flatMap(List::stream)
                    .filter(print -> print.id().equals(id))
                    .findFirst()
                    .map(print -> listing.all().issueOf(print)))
        .orElseThrow(() -> missing(listing, "issue %.40s of this suite".formatted(id)));
  }

  private static GateProblem missing(Listing listing, String what) {
    return listing.ungrouped() == 0
        ? GateProblem.notFound(what)
        : new GateProblem(503, "some failures of the suite have no fingerprint yet");
  }
}
