package io.cutcheck.view.digest;

import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.annotation.JsonProperty;
import io.cutcheck.view.issues.Fingerprint;
import io.cutcheck.view.issues.Issue;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.Function;

/**
 * A summary of one batch's verdicts for one suite, with the problems first. Counts are always
 * whole; only the lists of names are cut short. A {@link DigestAccumulator} makes one.
 *
 * @param runs how many the batch has, the rejected ones included
 * @param running how many of them have verdicts still to come
 * @param failed how many have a verdict that differs from its expect
 * @param doubtful how many others are rejected or unchecked, or have a warning or an invalid or
 *     incomplete verdict
 * @param passed how many have only verdicts as expected, and no warning
 * @param ungrouped how many verdicts are in groups without a key because that is not yet stored
 * @param since the latest of the earlier batches with which this one is compared, or null
 * @param shortfall null unless the batch is short
 * @param gate null until the batch is {@linkplain #judged judged}
 * @param tags the commonest tags of its runs, such as the commit
 * @param issues those that it has, and those that it has ended; the most urgent first
 * @param dormant the other issues that are open on its line or base
 * @param notices what is wrong with whole runs
 * @param some the first of the runs, whatever their verdicts
 */
public record BatchDigest(
    String batch,
    String suite,
    int runs,
    int running,
    int failed,
    int doubtful,
    int passed,
    int ungrouped,
    String since,
    @JsonProperty("short") @JsonInclude(JsonInclude.Include.NON_NULL) Shortfall shortfall,
    Judgement gate,
    List<TagCount> tags,
    List<Issue> issues,
    List<Issue.Dormant> dormant,
    List<Group> notices,
    List<Row> queries,
    List<String> some,
    QuestionCosts costs) {

  /** The kinds of problem, the most severe first. */
  public enum Kind {
    FAILED,
    /** The tool itself failed on a question, whose status is then {@code failed}. */
    ERROR,
    REJECTED,
    INVALID,
    INCOMPLETE,
    UNCHECKED,
    WARNED
  }

  /**
   * One query: how many runs have each status, how many of those verdicts the checker confirmed
   * only in part, and those that need attention.
   *
   * @param unreached whether it is expected to hold sometimes, and held in no run
   * @param peak null unless it was measured in some run
   */
  public record Row(
      String name,
      String query,
      String description,
      String owner,
      String expect,
      Map<String, Integer> counts,
      int partlyConfirmed,
      boolean unreached,
      PeakSpread peak,
      List<Group> groups) {
    boolean needsAttention() {
      return unreached || !groups.isEmpty();
    }

    private Row naming(int most) {
      return new Row(
          name,
          query,
          description,
          owner,
          expect,
          counts,
          partlyConfirmed,
          unreached,
          peak == null ? null : peak.naming(most),
          Group.naming(groups, most));
    }

    private Row mayYetBeReached() {
      return new Row(
          name, query, description, owner, expect, counts, partlyConfirmed, false, peak, groups);
    }

    private Row withIssues(Function<Fingerprint, String> issueOf) {
      List<Group> named = groups.stream().map(group -> group.withIssue(name, issueOf)).toList();
      return new Row(
          name, query, description, owner, expect, counts, partlyConfirmed, unreached, peak, named);
    }
  }

  /** A tag, as {@code key=value}, that so many of the batch's runs have. */
  public record TagCount(String tag, int runs) {}

  /** A tag that {@code runs} of a group have, but only {@code passingWith} of the passing runs. */
  public record CommonTag(String tag, int runs, int passingWith, int passing) {}

  /**
   * Runs with the same problem.
   *
   * @param kind a {@link Kind}, in lower case
   * @param runs the first of them, from the smallest
   * @param fewestEvents the size of the smallest, or 0 where that is not known
   * @param leadUp the sorts of event that lie on the way to the failure in most of them
   * @param followsFrom the failure of another question that it belongs to; null if it is its own
   * @param issue the id of the issue that it belongs to; null if it is no failure, or has none
   */
  public record Group(
      String kind,
      String key,
      int count,
      List<String> runs,
      int fewestEvents,
      List<CommonTag> tags,
      List<String> leadUp,
      @JsonInclude(JsonInclude.Include.NON_NULL) Fingerprint followsFrom,
      String issue) {
    /** That under which the gate judges it, if it is a group of this question's failures. */
    public Fingerprint fingerprint(String question) {
      return followsFrom == null ? new Fingerprint(question, key) : followsFrom;
    }

    private static List<Group> naming(List<Group> groups, int most) {
      return groups.stream()
          .map(
              it ->
                  new Group(
                      it.kind,
                      it.key,
                      it.count,
                      it.runs.stream().limit(most).toList(),
                      it.fewestEvents,
                      it.tags,
                      it.leadUp,
                      it.followsFrom,
                      it.issue))
          .toList();
    }

    private Group withIssue(String question, Function<Fingerprint, String> issueOf) {
      String id = "failed".equals(kind) ? issueOf.apply(fingerprint(question)) : null;
      return new Group(kind, key, count, runs, fewestEvents, tags, leadUp, followsFrom, id);
    }
  }

  /**
   * With what the gate says of it.
   *
   * @param issueOf gives the id of a failure's issue, or null
   */
  public BatchDigest judged(
      Judgement judgement,
      Shortfall lack,
      String latestEarlier,
      List<Issue> found,
      List<Issue.Dormant> stillOpen,
      Function<Fingerprint, String> issueOf) {
    List<Row> rows = queries.stream().map(row -> row.withIssues(issueOf)).toList();
    return new BatchDigest(
        batch,
        suite,
        runs,
        running,
        failed,
        doubtful,
        passed,
        ungrouped,
        latestEarlier,
        lack,
        judgement,
        tags,
        found,
        stillOpen,
        notices,
        rows,
        some,
        costs);
  }

  /** Of a batch that is short. A run that it lacks may reach what is expected sometimes. */
  public BatchDigest cutShort() {
    return with(notices, queries.stream().map(Row::mayYetBeReached).toList(), some);
  }

  /**
   * With the runs that it is short of as a notice of unchecked ones, for whoever goes by the groups
   * alone, as the gate of 2.1's client does.
   */
  public BatchDigest noticingMissingRuns() {
    if (shortfall == null || runs == 0) {
      return this;
    }
    int missing = Math.max(0, shortfall.expected() - shortfall.runs());
    var all = new ArrayList<>(notices);
    all.add(
        new Group(
            "unchecked",
            "missing from the batch",
            missing,
            List.of(),
            0,
            List.of(),
            List.of(),
            null,
            null));
    return with(all, queries, some);
  }

  /** With at most so many runs in each list of names. */
  public BatchDigest naming(int most) {
    return with(
        Group.naming(notices, most),
        queries.stream().map(row -> row.naming(most)).toList(),
        some.stream().limit(most).toList());
  }

  private BatchDigest with(List<Group> ofRuns, List<Row> rows, List<String> first) {
    return new BatchDigest(
        batch, suite, runs, running, failed, doubtful, passed, ungrouped, since, shortfall, gate,
        tags, issues, dormant, ofRuns, rows, first, costs);
  }

  /** For a chat or a ticket. Runs link to the page at {@code site}, unless that is empty. */
  public String markdown(String site) {
    return markdown(site, null);
  }

  /** The same, listing only one owner's issues and questions, unless that is null. */
  public String markdown(String site, String owner) {
    return new DigestMarkdown(this, site, owner).text();
  }
}
