package io.cutcheck.cluster.queue;

import io.cutcheck.cluster.catalog.check.CheckId;
import java.util.List;
import java.util.Objects;

/**
 * What a machine says of long searches, in each call.
 *
 * @param wanted those of its own that could use more machines
 * @param helping the search that it helps with, or null
 * @param declined the last few that it can't help with
 */
public record SearchNeeds(List<Wanted> wanted, String helping, List<String> declined) {
  public static final SearchNeeds NONE = new SearchNeeds(List.of(), null, List.of());

  public SearchNeeds {
    wanted = List.copyOf(wanted);
    declined = List.copyOf(declined);
  }

  /**
   * @param host the node at which helpers get its units
   * @param helpers how many it could use in all
   */
  public record Wanted(String search, CheckId job, String host, int helpers) {
    public Wanted {
      Objects.requireNonNull(search);
      Objects.requireNonNull(job.name());
      Objects.requireNonNull(host);
    }
  }
}
