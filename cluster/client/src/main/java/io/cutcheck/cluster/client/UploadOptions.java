package io.cutcheck.cluster.client;

import io.cutcheck.trace.IgnoredFiles;
import java.util.Map;

/**
 * What an upload says beside its logs.
 *
 * @param suite null if none is to be checked
 * @param batch null if the run joins none
 * @param altered whether the command line has changed the suite, so that its bare name stands for
 *     this version in the batch only while there is no other
 * @param ignored the files that are left out of each run
 */
public record UploadOptions(
    String suite, String batch, Map<String, String> tags, boolean altered, IgnoredFiles ignored) {
  /** All but the batch. */
  QueryString parameters(boolean qualify) {
    return new QueryString()
        .add("suite", suite)
        .add("altered", altered ? true : null)
        .add("qualify", qualify && batch != null ? true : null)
        .addTags(tags);
  }
}
