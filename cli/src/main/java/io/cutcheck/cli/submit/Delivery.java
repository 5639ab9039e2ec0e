package io.cutcheck.cli.submit;

import io.cutcheck.cluster.client.BatchUploader.NamedResult;
import io.cutcheck.trace.RunSource;
import java.nio.file.Path;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;

/**
 * A run on its way to a cluster.
 *
 * @param path null unless it is on this machine
 */
public record Delivery(String name, Path path, CompletableFuture<NamedResult> upload) {
  static Delivery of(String name, Path path) {
    return new Delivery(name, path, new CompletableFuture<>());
  }

  public static Delivery done(NamedResult upload) {
    return new Delivery(upload.run(), null, CompletableFuture.completedFuture(upload));
  }

  Optional<RunSource> logs() {
    return Optional.ofNullable(path).map(it -> RunSource.of(name, it));
  }
}
