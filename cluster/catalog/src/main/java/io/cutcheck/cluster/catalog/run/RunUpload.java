package io.cutcheck.cluster.catalog.run;

import io.cutcheck.cluster.catalog.call.Call;
import io.cutcheck.cluster.catalog.file.FileSlice;
import io.cutcheck.cluster.catalog.suite.SuiteChoice;
import java.util.List;
import java.util.Map;

/**
 * One run of an upload.
 *
 * @param nonce the same in every attempt at one request
 * @param sameAs the id of the stored run of that name, if the node has found these logs to be the
 *     same and has confirmed its copies; else zero
 * @param logs a slice of the command's file. Null for a repeat, unless the stored logs are lost
 * @param facts null if the logs are. Those of an upload are mostly not validated
 * @param receivedHash that of the tar as the client sent it, by which it mends rejections
 * @param digest that of the logs, whatever their tar. Null without a batch, or if they are not
 *     validated and it is not needed yet
 * @param time of day, for people only
 * @param batch or null
 * @param suite or null
 * @param tags those of the call's parameters
 * @param warnings those that only a repeat's tar has, and so no report
 * @param early whether its client is answered before the run is validated
 */
public record RunUpload(
    Call call,
    String run,
    long nonce,
    long sameAs,
    FileSlice logs,
    RunFacts facts,
    String receivedHash,
    String time,
    String batch,
    SuiteChoice suite,
    Map<String, String> tags,
    Map<String, String> manifestTags,
    List<String> warnings,
    String digest,
    boolean early) {
  /** One whose logs are known only by their tar. */
  public RunUpload(
      Call call,
      String run,
      long nonce,
      long sameAs,
      FileSlice logs,
      RunFacts facts,
      String receivedHash,
      String time,
      String batch,
      SuiteChoice suite,
      Map<String, String> tags,
      Map<String, String> manifestTags,
      List<String> warnings) {
    this(
        call,
        run,
        nonce,
        sameAs,
        logs,
        facts,
        receivedHash,
        time,
        batch,
        suite,
        tags,
        manifestTags,
        warnings,
        null,
        false);
  }
}
