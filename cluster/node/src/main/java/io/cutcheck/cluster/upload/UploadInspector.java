package io.cutcheck.cluster.upload;

import io.cutcheck.trace.Limits;
import io.cutcheck.trace.OlderRuns;
import io.cutcheck.trace.Problem;
import io.cutcheck.trace.RejectedRun;
import io.cutcheck.trace.RunSource;
import io.cutcheck.trace.Traces;
import java.io.IOException;
import java.util.Map;

/** Looks at a new upload's list of files and its manifest. It reads no log. */
public record UploadInspector(LargerNodes nodes) {
  /** What a run's row needs from the start. */
  record Outline(long memoryGuess, Map<String, String> manifestTags) {
    /** For logs in which their job is sure to find a fault. */
    static final Outline FAULTY = new Outline(0, Map.of());

    boolean isFaulty() {
      return equals(FAULTY);
    }
  }

  /**
   * A fault that shows here is the one that the run's job would find, so a client that waits is
   * told at once. So is any client if the fault is one that a stored run is forgiven, since a
   * rebuild takes whatever is in the store for such a run. A limit could be raised before the job
   * runs, and the tags would then be missing.
   */
  Outline inspect(UploadRequest request, RunSource logs)
      throws RejectedRun, IOException, InterruptedException {
    try {
      return nodes.read(limits -> outline(request.reading(logs), limits));
    } catch (RejectedRun e) {
      if (!request.early() || isTooLarge(e) || isForgiven(logs)) {
        throw e;
      }
      return Outline.FAULTY;
    }
  }

  /** What a stored tar's list of files tells of the version that has stored it. */
  enum Age {
    /** It is read by today's rules. */
    ANY,
    /** It is refused today before it is stored, so an older version has accepted it. */
    OLDER,
    /**
     * It is read by today's rules too, but 3.1 would have taken its column logs for other files.
     */
    UNCLEAR
  }

  Age ageOf(RunSource stored) throws IOException, InterruptedException {
    try {
      return nodes.read(
          limits -> {
            outline(stored, limits);
            return OlderRuns.losesLogs(stored, limits) ? Age.UNCLEAR : Age.ANY;
          });
    } catch (RejectedRun e) {
      return isTooLarge(e) ? Age.ANY : Age.OLDER;
    }
  }

  private static boolean isTooLarge(RejectedRun why) {
    return why.problems().stream().anyMatch(it -> it.code() == Problem.Code.TOO_LARGE);
  }

  private boolean isForgiven(RunSource logs) throws IOException, InterruptedException {
    try {
      return nodes.read(limits -> outline(logs.asAccepted(), limits)) != null;
    } catch (RejectedRun _) {
      return false;
    }
  }

  private static Outline outline(RunSource logs, Limits limits) throws RejectedRun, IOException {
    Traces.Outline files = Traces.outline(logs, limits);
    return new Outline(files.memoryBytes(), files.tags());
  }
}
