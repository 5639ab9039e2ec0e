package io.cutcheck.cluster.worker;

import io.cutcheck.check.CheckOptions;
import io.cutcheck.cluster.common.Bucket;
import io.cutcheck.cluster.common.NameRule;
import io.cutcheck.cluster.search.SearchSettings;
import java.net.URI;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import javax.net.ssl.SSLContext;

/**
 * @param token null if the cluster asks for none
 * @param tls null for the system's authorities
 * @param scratch for the logs that it has fetched, and what does not fit in memory
 * @param bucket the cluster's store, if logs are to be read straight from there
 * @param memoryBytes the heap that checks may use between them
 */
public record WorkerSettings(
    String name,
    List<URI> servers,
    String token,
    SSLContext tls,
    Path scratch,
    Optional<Bucket> bucket,
    int cores,
    long memoryBytes,
    CheckOptions options,
    SearchSettings search) {
  public WorkerSettings {
    NameRule.require(name);
    if (cores < 1 || memoryBytes < 1) {
      throw new IllegalArgumentException("a worker needs a core and some memory");
    }
  }
}
