package io.cutcheck.view.digest;

import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.annotation.JsonProperty;
import java.util.List;

/**
 * A batch's counts alone, which need no report: one point of the trends on the home page. The
 * counts of runs are those of a {@link BatchDigest}.
 */
public record BatchResults(
    String batch,
    String suite,
    int runs,
    int running,
    int failed,
    int doubtful,
    int passed,
    @JsonProperty("short") @JsonInclude(JsonInclude.Include.NON_NULL) Shortfall shortfall,
    Judgement gate,
    List<QueryResult> queries) {
  /** With what the gate has said of the digest of the same runs. */
  public BatchResults judgedAs(BatchDigest digest) {
    return new BatchResults(
        batch,
        suite,
        runs,
        running,
        failed,
        doubtful,
        passed,
        digest.shortfall(),
        digest.gate(),
        digest.shortfall() == null
            ? queries
            : queries.stream().map(QueryResult::mayYetBeReached).toList());
  }

  /**
   * How many runs failed one query, of those that have a final verdict for it.
   *
   * @param reached in how many it held, if it is expected to sometimes; else null
   * @param unreached whether the batch fails because that is none
   * @param peak null unless it was measured in some run
   */
  public record QueryResult(
      String name, int failed, int decided, Integer reached, boolean unreached, PeakSpread peak) {
    private QueryResult mayYetBeReached() {
      return new QueryResult(name, failed, decided, reached, false, peak);
    }
  }

  /** With at most so many runs for each peak. */
  public BatchResults naming(int most) {
    List<QueryResult> shorter =
        queries.stream()
            .map(
                it ->
                    it.peak == null
                        ? it
                        : new QueryResult(
                            it.name,
                            it.failed,
                            it.decided,
                            it.reached,
                            it.unreached,
                            it.peak.naming(most)))
            .toList();
    return new BatchResults(
        batch, suite, runs, running, failed, doubtful, passed, shortfall, gate, shorter);
  }
}
