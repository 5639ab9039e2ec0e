package io.cutcheck.cluster.hooks;

import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.cutcheck.cluster.catalog.Catalog;
import io.cutcheck.cluster.catalog.Refusal;
import io.cutcheck.cluster.catalog.batch.BatchRow;
import io.cutcheck.cluster.catalog.batch.Totals;
import io.cutcheck.cluster.catalog.suite.SuiteVersion;
import io.cutcheck.cluster.catalog.team.Announce;
import io.cutcheck.cluster.catalog.team.BatchEnds;
import io.cutcheck.cluster.catalog.team.HookEvent;
import io.cutcheck.cluster.catalog.team.Outbox;
import io.cutcheck.cluster.common.Unavailable;
import io.cutcheck.cluster.gate.batch.BatchHead;
import io.cutcheck.cluster.peer.HttpJson;
import io.cutcheck.view.digest.BatchDigest;
import io.cutcheck.view.issues.Issue;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;

/** Makes the events that docs/teams.md lists. Each has a sentence for people, and a link. */
public final class HookEvents {
  private static final int MOST_SYMPTOMS = 10;

  private HookEvents() {}

  /** Stores what a gate is about to report, so that hooks hear of it whatever happens next. */
  public static void announce(Catalog catalog, BatchDigest digest, String site) throws Unavailable {
    announce(catalog, digest, site, HookEvent.ISSUE_REPORTED, Issue::alarming);
    if (digest.gate().line() != null) {
      announceGone(catalog, digest, site, it -> isGone(it) && it.resolved());
    }
  }

  /**
   * Comes once the batch's night is recorded, since only that closes an issue that nobody has
   * resolved.
   */
  public static void announceGone(Catalog catalog, BatchDigest digest, String site)
      throws Unavailable {
    announceGone(catalog, digest, site, HookEvents::isGone);
  }

  private static void announceGone(
      Catalog catalog, BatchDigest digest, String site, Predicate<Issue> which) throws Unavailable {
    if (digest.issues().stream().anyMatch(which)) {
      announce(catalog, digest, site, HookEvent.ISSUE_GONE, which);
    }
  }

  private static boolean isGone(Issue issue) {
    return "gone".equals(issue.state());
  }

  private static void announce(
      Catalog catalog, BatchDigest digest, String site, String type, Predicate<Issue> which)
      throws Unavailable {
    if (catalog.readRecent(new Outbox.Queues()).isEmpty()
        || !(catalog.readRecent(new BatchHead.Find(digest.batch(), null)).head()
            instanceof BatchHead head)) {
      return;
    }
    BatchRow batch = head.row();
    List<HookEvent> events =
        digest.issues().stream()
            .filter(which)
            .map(it -> about(type, it, batch, digest, site))
            .toList();
    int from = 0;
    do {
      int to = Math.min(from + Announce.MOST_EVENTS, events.size());
      catalog.execute(new Announce(batch.name(), batch.id(), events.subList(from, to), true));
      from = to;
    } while (from < events.size());
  }

  private static HookEvent about(
      String type, Issue issue, BatchRow batch, BatchDigest digest, String site) {
    String suite = SuiteVersion.bareName(digest.suite());
    List<String> questions =
        issue.symptoms().stream().map(Issue.Symptom::question).distinct().toList();
    List<String> owners = issue.owners();
    String state = issue.escalating() ? "escalating" : issue.state();
    String text =
        "%s: issue %s of %s is %s%s: %s%s"
            .formatted(
                batch.name(),
                issue.id(),
                suite,
                state,
                issue.runs() == 0
                    ? ""
                    : ", in %d of %d runs".formatted(issue.runs(), digest.runs()),
                String.join(", ", questions),
                owners.isEmpty() ? "" : " (owner: " + String.join(", ", owners) + ")");
    ObjectNode data = heading(batch, text, Issue.link(site, suite, issue.id()));
    data.put("suite", suite).put("issue", issue.id()).put("state", state);
    data.put("failed", issue.runs()).put("runs", digest.runs());
    owners.forEach(data.putArray("owners")::add);
    digest.tags().stream().map(BatchDigest.TagCount::tag).forEach(data.putArray("tags")::add);
    data.set(
        "symptoms",
        HttpJson.MAPPER.valueToTree(issue.symptoms().stream().limit(MOST_SYMPTOMS).toList()));
    return new HookEvent(type, suite + "/" + issue.id(), data);
  }

  /** Comes before a batch is deleted, which may be before the dispatcher has seen its end. */
  public static void announceEnd(Catalog catalog, String batch, String site) throws Unavailable {
    if (!catalog.readRecent(new Outbox.Queues()).isEmpty()
        && idOf(catalog, batch) instanceof Long id) {
      for (BatchEnds.Ended ended : catalog.readRecent(new BatchEnds(id - 1)).ended()) {
        if (ended.batch().id() == id) {
          announceEnd(catalog, ended, site);
        }
      }
    }
  }

  /** Null if it is gone, or going. */
  private static Long idOf(Catalog catalog, String batch) throws Unavailable {
    try {
      BatchHead head = catalog.read(new BatchHead.Find(batch, null)).head();
      return head == null ? null : Long.valueOf(head.row().id());
    } catch (Unavailable e) {
      if (Refusal.is(Refusal.Kind.BUSY, e)) {
        return null;
      }
      throw e;
    }
  }

  static void announceEnd(Catalog catalog, BatchEnds.Ended ended, String site) throws Unavailable {
    BatchRow batch = ended.batch();
    catalog.execute(new Announce(batch.name(), batch.id(), List.of(ended(ended, site)), false));
  }

  private static HookEvent ended(BatchEnds.Ended ended, String site) {
    BatchRow batch = ended.batch();
    int rejected = batch.counts().rejected();
    int runs = batch.counts().stored() + batch.counts().expired() + rejected;
    var text =
        new StringBuilder(
            "%s has %s with %d runs, %d rejected"
                .formatted(
                    batch.name(),
                    batch.declared().stopped() ? "been stopped" : "ended",
                    runs,
                    rejected));
    ArrayNode suites = HttpJson.MAPPER.createArrayNode();
    for (Totals totals : ended.totals()) {
      String suite = SuiteVersion.bareName(totals.version());
      int undecided = undecided(totals);
      suites
          .addObject()
          .put("suite", suite)
          .put("version", totals.version())
          .put("runs", totals.runs())
          .put("failed", totals.failed())
          .put("undecided", undecided);
      text.append(
          "; %s: %d runs failed, %d verdicts undecided"
              .formatted(suite, totals.failed(), undecided));
    }
    ObjectNode data = heading(batch, text.toString(), site + "/#/batches/" + batch.name());
    data.put("runs", runs)
        .put("declared_runs", batch.declared().runs().value())
        .put("rejected", rejected);
    data.put("stopped", batch.declared().stopped()).set("suites", suites);
    return new HookEvent(HookEvent.BATCH_ENDED, "", data);
  }

  /** All but held, never_held, avoidable and measured. */
  private static int undecided(Totals totals) {
    return totals.statuses().stream()
        .flatMap(letters -> letters.entrySet().stream())
        .filter(count -> "hnam".indexOf(Character.toLowerCase(count.getKey())) < 0)
        .mapToInt(Map.Entry::getValue)
        .sum();
  }

  private static ObjectNode heading(BatchRow batch, String text, String link) {
    return HttpJson.MAPPER
        .createObjectNode()
        .put("text", text)
        .put("link", link)
        .put("batch", batch.name())
        .put("line", batch.declared().line())
        .put("base", batch.declared().base());
  }
}
