package io.cutcheck.cluster.night;

import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.PropertyNamingStrategies;
import java.io.IOException;
import java.util.List;

/**
 * The results of a load test, from one client machine or merged from several. Merging trusts the
 * machines' clocks to agree.
 *
 * @param planned how many runs this record should have
 * @param nightRuns how many the whole night has
 */
public record NightRecord(
    String batch, int nightRuns, int planned, NightScore score, List<RunScore> runs) {
  private static final ObjectMapper JSON =
      new ObjectMapper().setPropertyNamingStrategy(PropertyNamingStrategies.SNAKE_CASE);

  public static NightRecord parse(String json) throws IOException {
    return JSON.readValue(json, NightRecord.class);
  }

  /** The whole night. The runs of a share that is not among these count as missing. */
  public static NightRecord merge(List<NightRecord> shares) {
    NightRecord first = shares.getFirst();
    List<RunScore> runs = shares.stream().flatMap(share -> share.runs.stream()).toList();
    if (shares.stream()
            .anyMatch(
                share -> !share.batch.equals(first.batch) || share.nightRuns != first.nightRuns)
        || runs.stream().map(RunScore::run).distinct().count() < runs.size()) {
      throw new IllegalArgumentException("these are not different shares of one night");
    }
    int cores = shares.stream().mapToInt(share -> share.score.cores()).max().orElseThrow();
    return new NightRecord(
        first.batch, first.nightRuns, first.nightRuns, NightScore.of(runs, cores), runs);
  }

  public int missing() {
    return planned - runs.size();
  }

  public String toJson() throws IOException {
    return JSON.writeValueAsString(this);
  }
}
