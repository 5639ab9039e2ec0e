package io.cutcheck.cluster.gate.batch;

import com.fasterxml.jackson.annotation.JsonProperty;
import io.cutcheck.query.Question;
import io.cutcheck.view.digest.Shortfall;
import java.util.List;
import java.util.Map;

/**
 * Some of a batch's runs, by name, each with its tags and what one version of a suite has found.
 *
 * @param id another once the batch has been deleted and made again
 * @param suite the version's exact name; null if none was named
 * @param inDoubt whether a forced rebuild may have lost some of the batch's runs
 * @param shortfall null unless the batch is short
 * @param rejections how many the batch has
 * @param rejected those, on the first page and again on the last
 * @param next the name after which the next page begins; null on the last
 */
public record VerdictPage(
    String batch,
    long id,
    String suite,
    List<Heading> questions,
    boolean inDoubt,
    @JsonProperty("short") Shortfall shortfall,
    List<RunVerdicts> runs,
    int rejections,
    List<RejectedUpload> rejected,
    String next) {

  /**
   * A question.
   *
   * @param wording equal for two questions that ask the same
   */
  public record Heading(String name, String owner, String expect, String wording) {
    static Heading of(Question question) {
      return new Heading(
          question.name(),
          question.notes().owner(),
          question.expect().word(),
          QuestionHash.of(question));
    }
  }

  /**
   * One run. Numbers are places among the questions.
   *
   * @param statuses null if the batch has not asked it this version
   * @param doubted the verdicts on which {@code --strict} fails in a check of that run alone: for a
   *     warning of theirs or the run's, or for being confirmed only in part
   */
  public record RunVerdicts(
      String run,
      Map<String, String> tags,
      boolean expired,
      List<String> statuses,
      Map<Integer, Long> peaks,
      List<Integer> doubted) {}
}
