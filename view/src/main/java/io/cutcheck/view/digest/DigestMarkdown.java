package io.cutcheck.view.digest;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.stream.Collectors.joining;

import io.cutcheck.view.issues.Issue;
import java.net.URLEncoder;
import java.util.List;
import java.util.Locale;

/**
 * A digest as Markdown. What came from logs or suites is only ever written in code spans.
 *
 * @param owner null, or whose issues and questions are listed. The counts and the gate's answer are
 *     always the whole batch's
 */
record DigestMarkdown(BatchDigest digest, String site, String owner) {
  private static final int MOST_DORMANT = 10;

  String text() {
    StringBuilder text = new StringBuilder();
    text.append("# Batch %s against %s\n\n".formatted(code(digest.batch()), code(digest.suite())));
    text.append(
        String.format(
            Locale.ROOT,
            "%s: **%,d failed**, %,d rejected, undecided or warned, %,d passed, %,d still"
                + " running.\n",
            runs(digest.runs()),
            digest.failed(),
            digest.doubtful(),
            digest.passed(),
            digest.running()));
    text.append(standing()).append(owner == null ? "" : leftOut());
    long unreached = digest.queries().stream().filter(BatchDigest.Row::unreached).count();
    if (unreached > 0 && !isExploratory()) {
      text.append(
          "\n**The batch fails**: of the queries that are expected to hold sometimes, %d never did.\n"
              .formatted(unreached));
    }
    if (digest.ungrouped() > 0) {
      text.append(
          "\nSome verdicts are counted but not yet grouped by reason; ask again for that.\n");
    }
    if (!digest.tags().isEmpty()) {
      text.append(
          digest.tags().stream()
              .map(
                  it ->
                      code(it.tag())
                          + (it.runs() < digest.runs() ? " (" + runs(it.runs()) + ")" : ""))
              .collect(joining(", ", "\nTags: ", ".\n")));
    }
    if (!digest.issues().isEmpty() && !isExploratory()) {
      text.append(issues());
    }
    text.append(isExploratory() ? "" : dormant());
    for (BatchDigest.Row row : digest.queries()) {
      if (row.needsAttention() && shows(row)) {
        text.append("\n## %s\n\n%s\n\n".formatted(code(row.name()), code(row.query())));
        text.append(row.description().isEmpty() ? "" : code(row.description()) + "\n\n");
        text.append(row.owner().isEmpty() ? "" : "Owner: " + code(row.owner()) + ". ");
        text.append("Expected %s: %s.\n\n".formatted(row.expect(), counts(row)));
        text.append(row.unreached() ? "- **failed**: it held in no run\n" : "");
        row.groups().forEach(group -> text.append(item(group, "/" + encoded(row.name()))));
      }
    }
    if (!digest.notices().isEmpty()) {
      text.append("\n## Whole runs\n\n");
      digest.notices().forEach(group -> text.append(item(group, "")));
    }
    List<BatchDigest.Row> quiet =
        digest.queries().stream().filter(row -> !row.needsAttention() && shows(row)).toList();
    if (!quiet.isEmpty()) {
      text.append("\n## ").append(quietTitle()).append("\n\n");
      quiet.forEach(row -> text.append("- %s: %s\n".formatted(code(row.name()), counts(row))));
    }
    return text.append(costs()).toString();
  }

  private boolean isExploratory() {
    return digest.gate() != null && digest.gate().source() == Judgement.Source.EXPLORATORY;
  }

  private boolean shows(BatchDigest.Row row) {
    return owner == null || owner.equals(row.owner());
  }

  private boolean shows(Issue issue) {
    return owner == null || issue.owners().contains(owner);
  }

  private String leftOut() {
    List<Issue> others = digest.issues().stream().filter(issue -> !shows(issue)).toList();
    return "\n**Only what %s owns is listed%s.** Other issues: %d, of which %d fail the gate. Other questions in trouble: %d.\n"
        .formatted(
            code(owner),
            digest.queries().stream().anyMatch(this::shows)
                ? ""
                : ", and no question has that owner",
            others.size(),
            others.stream().filter(Issue::alarming).count(),
            digest.queries().stream().filter(row -> row.needsAttention() && !shows(row)).count());
  }

  private String costs() {
    QuestionCosts costs = digest.costs();
    String dearest =
        costs.dearest().stream()
            .map(it -> "- %s took %s\n".formatted(code(it.question()), costs.timeOf(it)))
            .collect(joining());
    String undecided =
        costs.undecided().stream()
            .map(
                it ->
                    "- %s ran out of budget in %s%s\n"
                        .formatted(code(it.question()), runs(it.incomplete()), costs.wayOut(it)))
            .collect(joining());
    return (dearest.isEmpty() ? "" : "\n## Slowest questions\n\n" + dearest)
        + (undecided.isEmpty() ? "" : "\n## Undecided questions\n\n" + undecided);
  }

  private String standing() {
    String lack =
        digest.shortfall() == null
            ? ""
            : "\n**The batch is short**: %s.\n".formatted(digest.shortfall().message());
    Judgement gate = digest.gate();
    if (gate == null) {
      return lack;
    }
    if (isExploratory()) {
      return "%s\n%s\n".formatted(lack, gate.remark());
    }
    if (gate.state().needsGate()) {
      return "%s\n**The batch does not pass**: %s.\n".formatted(lack, gate.message());
    }
    String against =
        switch (gate.excusedBy()) {
          case "line" -> "On the line " + code(gate.line());
          case "base" -> "Against the line " + code(gate.base());
          case "since" -> "Against the batch " + code(digest.since());
          case null, default -> "With no line or base";
        };
    return "%s\n%s, the gate exits with %d: %s.%s\n"
        .formatted(
            lack,
            against,
            gate.exit(),
            gate.message(),
            gate.remark().isEmpty() ? "" : " " + gate.remark());
  }

  /** A run that has no verdicts may have failed any question. */
  private String quietTitle() {
    int checked = digest.queries().getFirst().counts().values().stream().mapToInt(n -> n).sum();
    if (checked == 0) {
      return "Not checked";
    }
    if (checked < digest.runs()) {
      return "No trouble in the runs that were checked";
    }
    return digest.running() > 0 || digest.shortfall() != null ? "No trouble so far" : "No trouble";
  }

  private String issues() {
    StringBuilder text = new StringBuilder("\n## Issues\n\n");
    text.append(digest.since() == null ? "" : "Since " + code(digest.since()) + ": ");
    text.append(
        Issue.STATES.stream()
            .map(
                state ->
                    digest.issues().stream().filter(it -> it.state().equals(state)).count()
                        + " "
                        + state)
            .collect(joining(", ", "", ".\n\n")));
    digest.issues().stream().filter(this::shows).forEach(issue -> text.append(item(issue)));
    return text.toString();
  }

  private String item(Issue issue) {
    String state =
        issue.state()
            + (issue.escalating() ? ", escalating" : "")
            + (issue.muted() ? ", muted" : "")
            + (issue.mutedBy() == null ? "" : " by " + code(issue.mutedBy()));
    String seen =
        issue.runs() == 0
            ? "last seen in " + code(issue.lastSeen())
            : "in "
                + runs(issue.runs())
                + (issue.state().equals("new") ? "" : ", first seen in " + code(issue.firstSeen()));
    Issue.Symptom lead = issue.symptoms().getFirst();
    return "- %s %s, %s: %s%s, as by %s%s%s\n"
            .formatted(
                issue.alarming() ? "**" + state + "**" : state,
                link(issue),
                seen,
                issue.symptoms().stream()
                    .map(Issue.Symptom::question)
                    .distinct()
                    .map(DigestMarkdown::code)
                    .collect(joining(", ")),
                issue.owners().isEmpty()
                    ? ""
                    : issue.owners().stream()
                        .map(DigestMarkdown::code)
                        .collect(joining(", ", " (owner: ", ")")),
                code(lead.key()),
                issue.allowance() == null || issue.alarming()
                    ? ""
                    : ". " + AllowanceText.sentence(issue.allowance()),
                issue.note() == null ? "" : ". Note: " + code(issue.note()))
        + variants(issue);
  }

  private String dormant() {
    List<Issue.Dormant> shown =
        digest.dormant().stream()
            .filter(it -> owner == null || it.owners().contains(owner))
            .toList();
    return shown.isEmpty()
        ? ""
        : shown.stream()
            .limit(MOST_DORMANT)
            .map(it -> code(it.id()) + " (" + AllowanceText.leastRate(it.allowance()) + ")")
            .collect(
                joining(
                    ", ",
                    "\n"
                        + "Open until resolved, though in no run, with the least rate that this"
                        + " batch could notice: ",
                    shown.size() > MOST_DORMANT
                        ? ", and %d more.\n".formatted(shown.size() - MOST_DORMANT)
                        : ".\n"));
  }

  private String variants(Issue issue) {
    return issue.symptoms().stream()
        .filter(Issue.Symptom::variant)
        .map(
            it ->
                "  - a rare variant, seen for the first time: %s, by %s\n"
                    .formatted(code(it.question()), code(it.key())))
        .collect(joining());
  }

  private String link(Issue issue) {
    return site.isEmpty()
        ? code(issue.id())
        : "[%s](%s)".formatted(code(issue.id()), Issue.link(site, digest.suite(), issue.id()));
  }

  private static String traits(BatchDigest.Group group) {
    StringBuilder text = new StringBuilder();
    for (BatchDigest.CommonTag tag : group.tags()) {
      text.append(
          String.format(
              Locale.ROOT,
              "  - %s: %,d of these, %,d of %,d passing runs\n",
              code(tag.tag()),
              tag.runs(),
              tag.passingWith(),
              tag.passing()));
    }
    if (!group.leadUp().isEmpty()) {
      text.append(
          group.leadUp().stream()
              .map(DigestMarkdown::code)
              .collect(joining(", ", "  - on the way: ", "\n")));
    }
    return text.toString();
  }

  private static String counts(BatchDigest.Row row) {
    PeakSpread peak = row.peak();
    if (peak == null) {
      return statuses(row);
    }
    return "%s, %s%s"
        .formatted(
            statuses(row),
            peak.inWords(),
            peak.worst().isEmpty()
                ? ""
                : "; " + peak.worstInWords() + " in " + code(peak.worst().getFirst().run()));
  }

  private static String statuses(BatchDigest.Row row) {
    return row.counts().isEmpty()
        ? "no verdicts"
        : row.counts().entrySet().stream()
            .map(count -> String.format(Locale.ROOT, "%,d %s", count.getValue(), count.getKey()))
            .collect(
                joining(
                    ", ",
                    "",
                    row.partlyConfirmed() == 0
                        ? ""
                        : String.format(
                            Locale.ROOT, " (%,d confirmed only in part)", row.partlyConfirmed())));
  }

  private String item(BatchDigest.Group group, String query) {
    boolean linked = !site.isEmpty() && !List.of("rejected", "unchecked").contains(group.kind());
    String names =
        group.runs().stream()
            .map(run -> linked && !Issue.HIDDEN.equals(run) ? link(run, query) : code(run))
            .collect(joining(", ", "", group.count() > group.runs().size() ? ", ..." : ""));
    String key = group.key().isEmpty() ? "" : ", " + code(group.key());
    String issue = group.issue() == null ? "" : " (issue " + code(group.issue()) + ")";
    return "- **%s** in %s%s%s: %s\n"
            .formatted(group.kind(), runs(group.count()), issue, key, names)
        + traits(group);
  }

  private String link(String run, String query) {
    return "[%s](%s/#/runs/%s/checks/%s%s)"
        .formatted(code(run), site, encoded(run), encoded(digest.suite()), query);
  }

  private static String runs(int count) {
    return String.format(Locale.ROOT, count == 1 ? "%,d run" : "%,d runs", count);
  }

  private static String encoded(String segment) {
    return URLEncoder.encode(segment, UTF_8).replace("+", "%20");
  }

  private static String code(String text) {
    return "`" + text.strip().replace('`', '\'').replaceAll("[\\p{Cc}\\s]+", " ") + "`";
  }
}
