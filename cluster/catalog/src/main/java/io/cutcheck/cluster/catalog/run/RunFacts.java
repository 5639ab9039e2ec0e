package io.cutcheck.cluster.catalog.run;

import io.cutcheck.cluster.common.Blob;

/**
 * What reading a run's logs has shown.
 *
 * @param tar as it was uploaded
 * @param memoryBytes the size of the trace once it is read
 */
public record RunFacts(Blob tar, int processes, int events, long memoryBytes, boolean sealed) {}
