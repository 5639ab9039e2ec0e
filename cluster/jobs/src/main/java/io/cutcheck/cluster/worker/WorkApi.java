package io.cutcheck.cluster.worker;

import io.cutcheck.cluster.catalog.CatalogCodec;
import io.cutcheck.cluster.catalog.job.JobInputs;
import io.cutcheck.cluster.catalog.job.Validation;
import io.cutcheck.cluster.queue.Grant;
import java.io.IOException;
import java.net.URI;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.List;

/** The calls that workers make to nodes. They are no part of the public API. */
public final class WorkApi {
  public static final String CALL = "/worker/call";
  public static final String LOGS = "/worker/logs";
  public static final String REPORT = "/worker/report";
  public static final String CATALOG = "/worker/catalog";
  public static final String SEARCH = "/worker/search";
  public static final String CHECKPOINT = "/worker/checkpoints/";

  /** Every call names the worker's engine, and all but the first kind show a job's pass. */
  public static final String ENGINE_HEADER = "Cutcheck-Engine";

  public static final String PASS_HEADER = "Cutcheck-Pass";

  /** No node's id begins so. */
  public static final String NAME_PREFIX = "worker/";

  private WorkApi() {}

  /**
   * What a worker needs for one job, beside its record.
   *
   * @param text signed by a node, for the header. It lets the worker act on this job alone
   * @param replicas the nodes that have the logs
   */
  public record Pass(String text, List<URI> replicas) {}

  /**
   * @param passes one for each job that the grant begins
   * @param help for the job whose search it asks to help with, or null
   * @param betterNode one that the worker should rather call from now on, or null
   */
  public record Granted(Grant grant, List<Pass> passes, Pass help, URI betterNode) {}

  /**
   * @param validation or null
   */
  public record Result(JobInputs inputs, byte[] report, Validation validation) {
    public Result {
      if (inputs == null) {
        throw new IllegalArgumentException("a result must name its logs and questions");
      }
    }

    /** The length of the rest as JSON, that, and then the report as it is. */
    byte[] toBytes() {
      byte[] rest = CatalogCodec.write(new Result(inputs, null, validation));
      return ByteBuffer.allocate(Integer.BYTES + rest.length + report.length)
          .putInt(rest.length)
          .put(rest)
          .put(report)
          .array();
    }

    public static Result parse(byte[] bytes) throws IOException {
      int length = bytes.length < Integer.BYTES ? -1 : ByteBuffer.wrap(bytes).getInt();
      if (length < 0
          || length > bytes.length - Integer.BYTES
          || !(CatalogCodec.MAPPER.readValue(bytes, Integer.BYTES, length, Result.class)
              instanceof Result rest)) {
        throw new IllegalArgumentException("it is no result");
      }
      return new Result(
          rest.inputs,
          Arrays.copyOfRange(bytes, Integer.BYTES + length, bytes.length),
          rest.validation);
    }
  }
}
