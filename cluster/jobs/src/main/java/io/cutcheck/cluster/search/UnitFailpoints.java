package io.cutcheck.cluster.search;

import io.cutcheck.cluster.common.Sha256;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Optional;
import org.slf4j.LoggerFactory;

/**
 * Lets a fault test catch the node that holds a certain unit. The test puts a file, named by the
 * unit's hash, in the folder. The first node to take that unit says so, and waits before it runs
 * it.
 */
record UnitFailpoints(Optional<Path> folder) {
  private static final Duration WAIT = Duration.ofSeconds(3);

  void pass(byte[] unit) throws InterruptedException {
    try {
      if (folder.isPresent()
          && Files.deleteIfExists(folder.get().resolve(Sha256.of(unit).hash()))) {
        LoggerFactory.getLogger(UnitFailpoints.class).warn("holding a trapped unit");
        Thread.sleep(WAIT);
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
