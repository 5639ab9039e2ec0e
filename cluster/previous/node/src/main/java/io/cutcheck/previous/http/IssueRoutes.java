package io.cutcheck.previous.http;

import io.cutcheck.previous.catalog.CallIntent;
import io.cutcheck.previous.jobs.SuiteVersion;
import io.cutcheck.previous.reports.IssueService;
import io.cutcheck.view.digest.NightVersions.Wordings;
import io.cutcheck.view.issues.Issue;
import io.cutcheck.view.issues.IssueTracker;
import io.cutcheck.view.issues.KnownIssue;
import io.cutcheck.view.issues.NightFailures;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Map;

/** {@code /v1/suites/{suite}/issues}: listing them as of the latest batch, muting and merging. */
public record IssueRoutes(ResourceLookup lookup, IssueService issues) {
  private static final String LIST = "/v1/suites/{suite}/issues";
  private static final String ONE = LIST + "/{issue}";
  private static final Duration LONGEST_GROUPING = Duration.ofSeconds(15);
  private static final int LONGEST_NOTE = 1000;
  private static final int MOST_BYTES = 16 << 10;

  /** What a person sends. Only a merge has {@code into}. */
  private record Triage(String into, String note) {}

  public void addTo(Routes routes) {
    routes.listing(LIST, this::list);
    routes.listing(ONE, this::describe);
    routes.put(ONE + "/mute", call -> mute(call, true, triage(call).note()));
    routes.delete(ONE + "/mute", call -> mute(call, false, null));
    routes.put(ONE + "/merge", this::merge);
    routes.delete(ONE + "/merge", this::unmerge);
  }

  private void list(HttpCall call) throws IOException, InterruptedException {
    IssueTracker tracker = track(call);
    List<Issue> all = tracker.issues();
    call.reply(
        200,
        Map.of(
            "count",
            all.size(),
            "ungrouped",
            unread(tracker),
            "issues",
            all.stream().limit(call.limit(500)).toList()));
  }

  private void describe(HttpCall call) throws IOException, InterruptedException {
    IssueTracker tracker = track(call);
    String id = tracker.shownAs(find(tracker, call.name("issue")).id());
    call.reply(
        200,
        tracker.issues().stream()
            .filter(issue -> issue.id().equals(id))
            .findFirst()
            .orElseThrow(() -> missing(tracker, "batch with the issue " + id + " any more")));
  }

  private void mute(HttpCall call, boolean muted, String note)
      throws IOException, InterruptedException {
    IssueTracker tracker = track(call);
    KnownIssue shown = find(tracker, tracker.shownAs(find(tracker, call.name("issue")).id()));
    call.change(
        CallIntent.mute(suite(call), shown.id()),
        () -> {
          issues.setMuted(suite(call), shown, muted, note);
          return null;
        });
    call.replyEmpty();
  }

  private void merge(HttpCall call) throws IOException, InterruptedException {
    Triage triage = triage(call);
    if (triage.into() == null) {
      throw new HttpProblem(
          400, "the body must be like {\"into\": \"1f0c9a33\", \"note\": \"why\"}");
    }
    IssueTracker tracker = track(call);
    KnownIssue issue = find(tracker, call.name("issue"));
    KnownIssue target = find(tracker, tracker.shownAs(find(tracker, triage.into()).id()));
    if (target.id().equals(issue.id())) {
      throw new HttpProblem(409, "an issue can't be merged into itself, or into a part of itself");
    }
    call.change(
        CallIntent.merge(suite(call)),
        () -> {
          issues.merge(suite(call), issue, target, triage.note());
          return null;
        });
    call.replyEmpty();
  }

  private void unmerge(HttpCall call) throws IOException, InterruptedException {
    KnownIssue issue = find(track(call), call.name("issue"));
    call.change(
        CallIntent.merge(suite(call)),
        () -> {
          issues.unmerge(suite(call), issue);
          return null;
        });
    call.replyEmpty();
  }

  private static String suite(HttpCall call) {
    return SuiteVersion.bareName(call.name("suite"));
  }

  private static Triage triage(HttpCall call) throws IOException {
    Triage triage =
        call.length() == 0 ? new Triage(null, null) : call.json(Triage.class, MOST_BYTES);
    if (triage.note() != null && triage.note().length() > LONGEST_NOTE) {
      throw new HttpProblem(400, "a note may have " + LONGEST_NOTE + " characters");
    }
    return triage;
  }

  private IssueTracker track(HttpCall call) throws IOException, InterruptedException {
    String suite = suite(call);
    lookup.catalog().catchUp();
    lookup.catalog().missing().requireWholeBatches();
    if (lookup.versions().candidates(suite).isEmpty()) {
      throw HttpProblem.notFound("suite " + suite);
    }
    return issues.trackAndStore(
        suite,
        issues.nights(lookup.catalog().batches().list(), suite, Wordings.ALL, LONGEST_GROUPING));
  }

  private static KnownIssue find(IssueTracker tracker, String id) {
    return tracker
        .find(id)
        .orElseThrow(() -> missing(tracker, "issue %.40s of this suite".formatted(id)));
  }

  /** Issues are worked out from reports, so only a node that has read all can deny one. */
  private static HttpProblem missing(IssueTracker tracker, String what) {
    return unread(tracker) == 0
        ? HttpProblem.notFound(what)
        : new HttpProblem(503, "this node has not been able to read all reports of the suite yet");
  }

  private static int unread(IssueTracker tracker) {
    return tracker.nights().stream().mapToInt(NightFailures::unread).sum();
  }
}
