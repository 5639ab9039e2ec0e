package io.cutcheck.cluster.gate.decision;

import io.cutcheck.cluster.catalog.CatalogCodec;
import io.cutcheck.cluster.catalog.gate.IssueRow;
import io.cutcheck.cluster.catalog.gate.Night;
import io.cutcheck.cluster.gate.DigestService;
import io.cutcheck.cluster.gate.GateReport;
import io.cutcheck.view.digest.BatchDigest;
import io.cutcheck.view.digest.BatchState;
import io.cutcheck.view.digest.Judgement;
import io.cutcheck.view.digest.Shortfall;
import io.cutcheck.view.issues.Fingerprint;
import io.cutcheck.view.issues.Issue;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.zip.DeflaterOutputStream;
import java.util.zip.InflaterInputStream;

/**
 * All of a gate's report that the batch's own counts don't tell, in the form in which it is kept.
 * Every view is made of those counts and one of these.
 *
 * @param since the latest of the earlier batches with which it was compared, or null
 * @param excused without their links, which depend on who is asked
 * @param night null without a line
 */
public record StoredAnswer(
    Judgement judgement,
    Shortfall shortfall,
    String since,
    List<Issue> issues,
    List<Issue.Dormant> dormant,
    List<IssueOfGroup> groups,
    List<GateReport.Excuse> excused,
    Night night) {

  record IssueOfGroup(Fingerprint print, String issue) {}

  public static StoredAnswer of(DigestService.Judged judged) {
    BatchDigest digest = judged.digest();
    var groups = new ArrayList<IssueOfGroup>();
    for (BatchDigest.Row row : digest.queries()) {
      row.groups().stream()
          .filter(it -> it.issue() != null)
          .forEach(it -> groups.add(new IssueOfGroup(it.fingerprint(row.name()), it.issue())));
    }
    return new StoredAnswer(
        digest.gate(),
        digest.shortfall(),
        digest.since(),
        digest.issues(),
        digest.dormant(),
        groups,
        excusedIn(judged),
        judged.baseline().line() == null ? null : judged.gate().night());
  }

  private static List<GateReport.Excuse> excusedIn(DigestService.Judged judged) {
    NightComparison answer = judged.gate().answer();
    return answer.prints().stream()
        .filter(print -> !answer.isAlarming(print))
        .map(
            print -> {
              String id = answer.shownIssueOf(print);
              String note = judged.known().mute(id).map(IssueRow.Mute::note).orElse(null);
              return new GateReport.Excuse(
                  print.question(), print.key(), id, answer.isMuted(print), note, null);
            })
        .toList();
  }

  public StoredAnswer as(BatchState state, Judgement.Source source) {
    return new StoredAnswer(
        judgement.as(state, source), shortfall, since, issues, dormant, groups, excused, night);
  }

  public StoredAnswer from(Judgement.Source source) {
    return as(judgement.state(), source);
  }

  /** The issue of each fingerprint that it names. */
  public Map<Fingerprint, String> named() {
    var issueOf = new HashMap<Fingerprint, String>();
    for (Issue issue : issues) {
      issue
          .symptoms()
          .forEach(it -> issueOf.put(new Fingerprint(it.question(), it.key()), issue.id()));
    }
    groups.forEach(it -> issueOf.put(it.print, it.issue));
    return issueOf;
  }

  /** The counts must be those for which it was given. */
  public BatchDigest appliedTo(BatchDigest counts) {
    return (shortfall == null ? counts : counts.cutShort())
        .judged(judgement, shortfall, since, issues, dormant, named()::get);
  }

  /** Its links lead to the page at {@code site}. */
  public GateReport report(BatchDigest counts, String site) {
    BatchDigest digest = appliedTo(counts);
    List<GateReport.Excuse> linked =
        excused.stream()
            .map(
                it ->
                    new GateReport.Excuse(
                        it.question(),
                        it.key(),
                        it.issue(),
                        it.muted(),
                        it.note(),
                        Issue.link(site, digest.suite(), it.issue())))
            .toList();
    return new GateReport(digest, digest.markdown(site), linked, night);
  }

  /** Each issue lists the same nights, so that shrinks it manyfold. */
  public byte[] packed() {
    var bytes = new ByteArrayOutputStream();
    try (var out = new DeflaterOutputStream(bytes)) {
      out.write(CatalogCodec.write(this));
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    return bytes.toByteArray();
  }

  public static StoredAnswer unpack(byte[] packed) {
    try (var in = new InflaterInputStream(new ByteArrayInputStream(packed))) {
      return CatalogCodec.read(in.readAllBytes(), StoredAnswer.class);
    } catch (IOException e) {
      throw new UncheckedIOException("can't read a gate's answer", e);
    }
  }
}
