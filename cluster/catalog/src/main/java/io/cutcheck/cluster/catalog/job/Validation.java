package io.cutcheck.cluster.catalog.job;

import com.fasterxml.jackson.databind.JsonNode;
import io.cutcheck.cluster.catalog.check.CheckId;
import io.cutcheck.cluster.catalog.node.NodeLimits;
import io.cutcheck.cluster.catalog.run.RunFacts;
import io.cutcheck.cluster.catalog.run.RunRow;
import io.cutcheck.cluster.common.Blob;

/**
 * What the first reading of a run's logs has shown. With neither facts nor problems, they need more
 * memory than was guessed.
 *
 * @param job that which has read them
 * @param tar that of the logs which it has read. A node of 4.0 says it only in the facts
 * @param facts null unless they are valid
 * @param digest that of valid logs, if it was wanted
 * @param problems the contract's list, or null
 * @param limits those within which the problems were found
 */
public record Validation(
    CheckId job, Blob tar, RunFacts facts, String digest, JsonNode problems, NodeLimits limits) {

  public static Validation valid(CheckId job, RunFacts facts, String digest) {
    return new Validation(job, facts.tar(), facts, digest, null, null);
  }

  public static Validation rejected(CheckId job, Blob tar, JsonNode problems, NodeLimits limits) {
    return new Validation(job, tar, null, null, problems, limits);
  }

  public static Validation underestimated(CheckId job, Blob tar) {
    return new Validation(job, tar, null, null, null, null);
  }

  /** A namesake in a cluster that was restored or founded anew may have the same id. */
  boolean isOf(RunRow run) {
    return tar == null || tar.equals(run.facts().tar());
  }

  public boolean isValid() {
    return facts != null;
  }

  /** Whether a node with higher limits might take a run that has these problems. */
  public static boolean isTooLarge(JsonNode problems) {
    return problems.valueStream().allMatch(Validation::isALimit);
  }

  /** Whether the reading has stopped at a limit, so that one with higher limits may find more. */
  static boolean hasMetALimit(JsonNode problems) {
    return problems.valueStream().anyMatch(Validation::isALimit);
  }

  /** Whether that was the limit on memory. */
  public static boolean lacksMemory(JsonNode problems) {
    return problems
        .valueStream()
        .anyMatch(it -> isALimit(it) && it.path("message").asText().contains("bytes of memory"));
  }

  private static boolean isALimit(JsonNode problem) {
    return "too_large".equals(problem.path("code").asText());
  }
}
