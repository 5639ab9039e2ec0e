package io.cutcheck.previous.s3;

import io.cutcheck.cluster.common.S3Location;
import java.net.URI;
import java.util.List;
import java.util.Optional;

/**
 * What a node does with S3.
 *
 * @param store where the cluster keeps its files; empty for the nodes' disks
 * @param sources the folders from which clients may have runs fetched
 * @param endpoint that of another service than AWS's
 */
public record S3Settings(
    Optional<S3Location> store, List<S3Location> sources, Optional<URI> endpoint) {
  public S3Settings {
    sources = List.copyOf(sources);
    if (endpoint.isPresent() && store.isEmpty() && sources.isEmpty()) {
      throw new IllegalArgumentException("--store-endpoint needs --store or --source-bucket");
    }
  }

  public boolean isUsed() {
    return store.isPresent() || !sources.isEmpty();
  }
}
