package io.cutcheck.cluster.upload;

import com.fasterxml.jackson.databind.JsonNode;
import io.cutcheck.cluster.catalog.job.Validation;
import io.cutcheck.cluster.catalog.lifecycle.UploadOutcome;
import io.cutcheck.cluster.catalog.run.RunRow;
import io.cutcheck.cluster.jobs.RunValidator;
import io.cutcheck.trace.RejectedRun;
import java.io.IOException;
import java.util.List;

/**
 * A node's result for an upload.
 *
 * @param problems for a rejected one, the contract's list of them
 * @param warnings of a repeated one, which the stored run and its reports may lack
 * @param run the one that is stored, or null
 * @param suite the exact name of the version that it is checked against, or null
 */
public record UploadReceipt(
    Kind kind, JsonNode problems, List<String> warnings, RunRow run, String suite) {
  static final UploadReceipt CONFLICT =
      new UploadReceipt(Kind.CONFLICT, null, List.of(), null, null);

  /** The first two are acknowledgements. */
  public enum Kind {
    CREATED,
    SAME,
    CONFLICT,
    REJECTED
  }

  /** Whether the run is stored, and may yet be rejected. */
  public boolean isUnvalidated() {
    return run != null && !run.isValidated();
  }

  boolean isTooLarge() {
    return kind == Kind.REJECTED && Validation.isTooLarge(problems);
  }

  UploadReceipt with(RunRow validated) {
    return new UploadReceipt(kind, null, warnings, validated, suite);
  }

  static UploadReceipt of(UploadOutcome acknowledged, List<String> warnings) {
    return new UploadReceipt(
        acknowledged.kind() == UploadOutcome.Kind.CREATED ? Kind.CREATED : Kind.SAME,
        null,
        warnings,
        acknowledged.run(),
        acknowledged.check() == null ? null : acknowledged.check().id().name());
  }

  public static UploadReceipt rejected(JsonNode problems) {
    return new UploadReceipt(Kind.REJECTED, problems, List.of(), null, null);
  }

  public static UploadReceipt rejected(String run, RejectedRun rejected) throws IOException {
    return rejected(RunValidator.problems(run, rejected));
  }
}
