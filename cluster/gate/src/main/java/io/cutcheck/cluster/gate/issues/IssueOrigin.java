package io.cutcheck.cluster.gate.issues;

import java.util.List;
import java.util.Map;

/**
 * Between which nights an issue began, and how to make it happen again.
 *
 * @param lastGood null if no such night is kept
 * @param latest the last that has it, and the one whose runs are listed
 * @param runs the first of those that have it, by name
 */
public record IssueOrigin(
    TestedBatch lastGood, TestedBatch firstBad, TestedBatch latest, List<FailingRun> runs) {

  /**
   * So many of a batch's runs had the issue.
   *
   * @param commits the first few values of its runs' tag "commit"
   */
  public record TestedBatch(String batch, int failed, int runs, List<String> commits) {}

  /**
   * @param suite the version that it has failed
   * @param reproduce null if that has no such command, or the run lacks a tag for it
   */
  public record FailingRun(String run, String suite, Map<String, String> tags, String reproduce) {}
}
