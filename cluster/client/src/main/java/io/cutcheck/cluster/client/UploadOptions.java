package io.cutcheck.cluster.client;

import java.util.Map;

/**
 * What an upload says beside its logs.
 *
 * @param suite null if none is to be checked
 * @param batch null if the run joins none
 */
public record UploadOptions(String suite, String batch, Map<String, String> tags) {}
