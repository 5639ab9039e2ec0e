package io.cutcheck.cluster.catalog.gate;

/**
 * What a line has open or closed: a fingerprint, under one wording of its question.
 *
 * @param wording a hash of all that bears on the question's verdicts
 */
public record Bug(String question, String wording, String key) {
  public boolean hasQuestionOf(Bug other) {
    return question.equals(other.question) && wording.equals(other.wording);
  }
}
