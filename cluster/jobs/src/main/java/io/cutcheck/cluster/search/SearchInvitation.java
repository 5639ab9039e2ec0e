package io.cutcheck.cluster.search;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.cutcheck.cluster.common.Blob;
import io.cutcheck.cluster.common.NameRule;
import io.cutcheck.cluster.common.Sha256;
import io.cutcheck.cluster.jobs.QuestionContext;
import io.cutcheck.query.ClockSkew;
import io.cutcheck.query.Question;
import io.cutcheck.query.Report;
import io.cutcheck.query.UnsetType;
import java.util.Map;
import java.util.TreeMap;

/**
 * A request to help with a search, with all that the helper needs to set up the same search. The
 * budget is no part of it.
 *
 * @param fingerprint of the owner's task: a helper that rebuilds another, say because it runs
 *     another build, declines
 */
public record SearchInvitation(
    String engine,
    String run,
    Blob trace,
    String query,
    Map<String, UnsetType> unset,
    String skew,
    long fingerprint) {
  public SearchInvitation {
    NameRule.require(run);
  }

  static SearchInvitation to(QuestionContext context, long fingerprint) {
    Question question = context.question();
    return new SearchInvitation(
        Report.ENGINE,
        context.run().name(),
        context.run().logs().blob(),
        question.query().text(),
        question.unset(),
        question.skew().toString(),
        fingerprint);
  }

  /** Names the search, in calls and in the store. */
  String key() {
    String text = String.join("\n", engine, trace.hash(), query, skew, "" + new TreeMap<>(unset));
    return Sha256.of((text + fingerprint).getBytes(UTF_8)).hash();
  }

  Question question() {
    return Question.adHoc(query).withUnset(unset).withSkew(ClockSkew.parse(skew));
  }
}
