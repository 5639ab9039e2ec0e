package io.cutcheck.cluster.gate.history;

import io.cutcheck.cluster.catalog.gate.Bug;
import io.cutcheck.cluster.catalog.gate.IssueRow;
import io.cutcheck.cluster.catalog.gate.Rate;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.BinaryOperator;
import java.util.stream.Stream;

/** The allowances that a suite's mutes give on one line, or to a batch that has none. */
public final class LineMutes {
  private static final Comparator<AllowedRates> LOWEST_FIRST =
      Comparator.comparing(AllowedRates::lower, Rate.LOWEST_FIRST);

  private final Map<Bug, AllowedRates> allowances = new HashMap<>();

  /** By a question's name and wording. */
  private final Map<List<String>, AllowedRates> ofAnyCause = new HashMap<>();

  private final Set<Bug> named = new LinkedHashSet<>();

  private final List<List<Bug>> older = new ArrayList<>();
  private final Set<Bug> unmeasured = new HashSet<>();

  public LineMutes(KnownIssues known, RecordedLine line, LineBugs bugs) {
    for (IssueRow issue : known.muted()) {
      var lookup = new MuteLookup(line, bugs, issue);
      var its = new ArrayList<Bug>();
      lookup
          .allowances()
          .forEach(
              (bug, allowance) -> {
                if (known.isPartOf(issue.id(), LineBugs.fingerprint(bug))) {
                  named.add(bug);
                  if (issue.mute().value().anyCause()) {
                    ofAnyCause.merge(
                        questionOf(bug), allowance, BinaryOperator.maxBy(LOWEST_FIRST));
                  } else {
                    allowances.put(bug, allowance);
                    its.add(bug);
                  }
                }
              });
      if (!issue.mute().value().bounded()) {
        older.add(its);
        unmeasured.addAll(lookup.unmeasured());
      }
    }
  }

  private static List<String> questionOf(Bug bug) {
    return List.of(bug.question(), bug.wording());
  }

  /** Those that the mutes name. A mute of any cause names one for each question. */
  public Stream<Bug> bugs() {
    return named.stream();
  }

  /** The bugs of each mute that a version before 4.0 has made. */
  public List<List<Bug>> older() {
    return older;
  }

  /** Whether such a mute has a rate for it that no whole night of this line has given. */
  public boolean isUnmeasured(Bug bug) {
    return unmeasured.contains(bug);
  }

  /** Whether it has an allowance of its own. */
  public boolean has(Bug bug) {
    return allowances.containsKey(bug);
  }

  public boolean coversAnyCause(Bug bug) {
    return ofAnyCause(bug).isPresent();
  }

  public boolean covers(Bug bug) {
    return has(bug) || coversAnyCause(bug);
  }

  /** Of some of one question together, which each have one. */
  public AllowedRates allowance(List<Bug> muted) {
    return AllowedRates.ofAny(muted.stream().map(allowances::get).toList());
  }

  /** That of all failures of the bug's question together. */
  public Optional<AllowedRates> ofAnyCause(Bug bug) {
    return Optional.ofNullable(ofAnyCause.get(questionOf(bug)));
  }
}
