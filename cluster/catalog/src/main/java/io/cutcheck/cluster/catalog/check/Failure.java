package io.cutcheck.cluster.catalog.check;

import com.fasterxml.jackson.annotation.JsonInclude;
import java.util.List;

/**
 * Why one verdict of one run needs attention, with all that grouping needs, so that no digest reads
 * a report. The statuses say what has failed; this only says how.
 *
 * @param question its place in the suite, or {@link #WHOLE_RUN}
 * @param fingerprint a hash of the question's name and the key, which no other failure of the run
 *     has
 * @param kind "failed", "error", "invalid", "incomplete" or "warned"
 * @param key the reason's key, the error or the first warning
 * @param leadUp the sorts of event on the way to it
 * @param processes hashes of the processes that its reason names
 * @param variables likewise, of the variables that some event has changed
 * @param sorts likewise, of the processes' names without their numbers
 * @param furtherKeys the verdict's other causes
 */
public record Failure(
    int question,
    String fingerprint,
    String kind,
    String key,
    List<String> leadUp,
    List<Integer> processes,
    List<Integer> variables,
    List<Integer> sorts,
    @JsonInclude(JsonInclude.Include.NON_EMPTY) List<String> furtherKeys) {
  /** Stands for the question where the run itself has a warning. */
  public static final int WHOLE_RUN = -1;

  public Failure {
    leadUp = leadUp == null ? List.of() : List.copyOf(leadUp);
    processes = processes == null ? List.of() : List.copyOf(processes);
    variables = variables == null ? List.of() : List.copyOf(variables);
    sorts = sorts == null ? List.of() : List.copyOf(sorts);
    furtherKeys = furtherKeys == null ? List.of() : List.copyOf(furtherKeys);
  }
}
