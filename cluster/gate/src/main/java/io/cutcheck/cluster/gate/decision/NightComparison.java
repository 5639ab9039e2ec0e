package io.cutcheck.cluster.gate.decision;

import io.cutcheck.cluster.catalog.gate.Bug;
import io.cutcheck.cluster.catalog.gate.BugRecord.State;
import io.cutcheck.cluster.catalog.gate.IssueRow;
import io.cutcheck.cluster.catalog.gate.Night;
import io.cutcheck.cluster.gate.batch.BatchFailures;
import io.cutcheck.cluster.gate.history.KnownIssues;
import io.cutcheck.cluster.gate.history.LineBugs;
import io.cutcheck.cluster.gate.history.LineMutes;
import io.cutcheck.cluster.gate.history.News;
import io.cutcheck.cluster.gate.history.NightRates;
import io.cutcheck.cluster.gate.history.RecordedLine;
import io.cutcheck.cluster.gate.older.OlderRule;
import io.cutcheck.view.issues.Fingerprint;
import io.cutcheck.view.issues.Issue;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.BiPredicate;
import java.util.function.Predicate;
import java.util.stream.Collectors;

/** What the {@link GateDecision} says of a batch's failures, grouped into issues for people. */
public final class NightComparison {
  /** The one wording of every question in a list of issues. */
  public static final String ANY_WORDING = "";

  private static final int MOST_SYMPTOMS = 24;
  public static final Comparator<Issue> MOST_URGENT_FIRST =
      Comparator.<Issue, Boolean>comparing(issue -> !issue.alarming())
          .thenComparing(Issue::muted)
          .thenComparingInt(issue -> Issue.STATES.indexOf(issue.state()))
          .thenComparingInt(issue -> -issue.runs())
          .thenComparing(Issue::id);

  /** Which of tonight's failures are new, back, escalating, rare variants and alarming. */
  public record Marks(
      Set<Fingerprint> novel,
      Set<Fingerprint> back,
      Set<Fingerprint> escalating,
      Set<Fingerprint> variants,
      Set<Fingerprint> alarming) {
    public void addAll(Marks more) {
      novel.addAll(more.novel);
      back.addAll(more.back);
      escalating.addAll(more.escalating);
      variants.addAll(more.variants);
      alarming.addAll(more.alarming);
    }
  }

  private final BatchFailures tonight;
  private final KnownIssues known;
  private final IssueSorter sorter;
  private final Set<Fingerprint> variants;
  private final Set<Fingerprint> unseen;
  private final String lineName;
  private final LineBugs bugs;
  private final LineMutes mutes;
  private final NightRates rates;

  /** The line's open bugs that tonight shows to be absent. */
  private final Set<Bug> closed;

  private final GateDecision rule;
  private final Map<String, IssueNights> issues = new LinkedHashMap<>();

  /**
   * @param bugs those of that line
   * @param resolved whether a resolution forbids to excuse a bug
   */
  public NightComparison(
      BatchFailures tonight,
      RecordedLine line,
      LineBugs bugs,
      LineMutes mutes,
      Predicate<Bug> resolved,
      KnownIssues known) {
    this.tonight = tonight;
    this.known = known;
    this.bugs = bugs;
    lineName = line.name();
    sorter = new IssueSorter(known);
    BiPredicate<String, String> counts =
        (question, wording) -> wording.equals(ANY_WORDING) || tonight.asks(question, wording);
    var nights = new ArrayList<NightCounts>();
    line.nights().forEach(night -> nights.add(new NightCounts(night, counts)));
    rule =
        new GateDecision(
            tonight,
            bugs,
            mutes,
            resolved,
            known.merges(),
            new OlderRule(tonight, line, mutes, known));
    nights.forEach(sorter::remember);
    unseen = prints().stream().filter(it -> sorter.issueOf(it) == null).collect(Collectors.toSet());
    variants = sorter.sort(tonight.runs());
    Night night = tonight.reportedWhole(sorter::issueOf);
    nights.add(new NightCounts(night, counts));
    Night counted = line.asCounted(night);
    rates = new NightRates(counted);
    closed = lineName == null ? Set.of() : Set.copyOf(bugs.closedBy(counted));
    this.mutes = mutes;
    sorter.shown().forEach((id, prints) -> issues.put(id, new IssueNights(prints, nights)));
  }

  /** Tonight's. */
  public List<Fingerprint> prints() {
    return tonight.runs().fingerprints();
  }

  boolean isNews(Fingerprint print) {
    return rule.isNews(print);
  }

  boolean isMuted(Fingerprint print) {
    return rule.isMuted(print);
  }

  public boolean isAlarming(Fingerprint print) {
    return rule.isAlarming(print);
  }

  /** The id of its issue before any merge, or null if no night has it. */
  public String issueOf(Fingerprint print) {
    return sorter.issueOf(print);
  }

  /** The same, after merges. */
  public String shownIssueOf(Fingerprint print) {
    return issueOf(print) == null ? null : known.shownAs(issueOf(print));
  }

  /** By the ids of the issues as they are shown, their fingerprints on all the nights. */
  public Map<String, List<Fingerprint>> members() {
    return sorter.shown();
  }

  /**
   * By the ids of the issues as they are shown, the fingerprints that the line has open. A bug
   * stays open when its last night goes out of sight, so some may be of no issue that is listed.
   */
  Map<String, List<Fingerprint>> open() {
    return bugs.open()
        .filter(bug -> lineName != null && tonight.asks(bug.question(), bug.wording()))
        .map(LineBugs::fingerprint)
        .collect(Collectors.groupingBy(this::shownIssueOfOpen, TreeMap::new, Collectors.toList()));
  }

  private String shownIssueOfOpen(Fingerprint print) {
    return issueOf(print) == null
        ? known.shownAs(known.issueOf(print).orElse(print.id()))
        : shownIssueOf(print);
  }

  /** Null if a resolution forbids to excuse any of them. */
  Issue.Allowance allowance(List<Fingerprint> prints) {
    return rule.allowance(prints).orElse(null);
  }

  /** What a mute excuses stays news to the line, but is shown as that only on its first night. */
  public Marks marks() {
    return new Marks(
        where(it -> unseen.contains(it) || isAlarming(it) && rule.is(News.NEW, it)),
        where(it -> isAlarming(it) && rule.is(News.BACK, it)),
        where(it -> isAlarming(it) && rule.is(News.ESCALATING, it)),
        variants,
        where(this::isAlarming));
  }

  private Set<Fingerprint> where(Predicate<Fingerprint> wanted) {
    return prints().stream().filter(wanted).collect(Collectors.toSet());
  }

  /**
   * On a line, whether tonight is the first after which nothing would excuse the issue's return.
   */
  boolean endsTonight(Issue issue) {
    IssueNights its = issues.get(issue.id());
    if (its == null || lineName == null) {
      return its != null && its.endsTonight();
    }
    return its.tonights().isEmpty()
        && rule.excusable(its.prints()).stream()
            .allMatch(it -> closed.contains(it) && !mutes.covers(it))
        && its.prints().stream()
            .filter(it -> tonight.asked().containsKey(it.question()))
            .map(tonight::bugOf)
            .anyMatch(it -> closed.contains(it) || bugs.isConfirmedAsFixed(it, rates));
  }

  public List<Issue> issues() {
    return issues(marks(), IssueNights.OfLines.NONE);
  }

  /** The alarming first and the muted last; otherwise by state, and then the commonest first. */
  public List<Issue> issues(Marks marks, IssueNights.OfLines lines) {
    Map<String, List<Issue.Merged>> merged = known.merged();
    return issues.keySet().stream()
        .map(id -> describe(id, marks, lines, merged.getOrDefault(id, List.of())))
        .sorted(MOST_URGENT_FIRST)
        .toList();
  }

  private String state(IssueNights issue, Marks marks, IssueNights.OfLines lines) {
    List<Fingerprint> now = issue.tonights();
    if (now.stream().anyMatch(marks.novel()::contains)) {
      return "new";
    }
    if (now.stream().anyMatch(marks.back()::contains)) {
      return "back";
    }
    // On a line, only the gate can say that a bug had gone.
    return lineName == null || now.isEmpty() ? issue.state(lines) : "ongoing";
  }

  private Issue describe(
      String id, Marks marks, IssueNights.OfLines lines, List<Issue.Merged> merged) {
    IssueNights issue = issues.get(id);
    List<Fingerprint> now = issue.tonights();
    List<Issue.Night> counts = issue.counts();
    List<Issue.Night> having = counts.stream().filter(night -> night.failed() > 0).toList();
    Set<State> states = rule.states(issue.prints()).collect(Collectors.toSet());
    return new Issue(
        id,
        state(issue, marks, lines),
        now.stream().anyMatch(marks.escalating()::contains),
        now.stream().anyMatch(marks.alarming()::contains),
        known.mute(id).isPresent(),
        known.mute(id).map(IssueRow.Mute::note).orElse(null),
        known.mute(id).map(IssueRow.Mute::author).orElse(null),
        List.of(),
        tonight.runs().runsOf(now).cardinality(),
        having.getFirst().batch(),
        having.getLast().batch(),
        issue.prints().stream()
            .sorted(
                Comparator.<Fingerprint, Boolean>comparing(it -> !marks.alarming().contains(it))
                    .thenComparingInt(print -> -tonight.runs().count(print)))
            .limit(MOST_SYMPTOMS)
            .map(print -> issue.symptom(print, marks.variants().contains(print)))
            .toList(),
        counts,
        merged,
        states.contains(State.OPEN) && lineName != null ? List.of(lineName) : List.of(),
        states.contains(State.RESOLVED) && !states.contains(State.OPEN),
        known.mute(id).filter(IssueRow.Mute::anyCause).isPresent(),
        known.mute(id).filter(it -> it.failures().isEmpty()).isPresent(),
        rule.allowance(issue.prints()).orElse(null));
  }
}
