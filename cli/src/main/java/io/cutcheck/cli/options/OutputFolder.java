package io.cutcheck.cli.options;

import io.cutcheck.cli.UsageError;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.stream.Stream;

/**
 * Checks the folder to which a new run is written. Logs left from another run would silently become
 * part of it.
 */
public final class OutputFolder {
  private OutputFolder() {}

  public static Path requireEmpty(Path folder) throws IOException {
    if (Files.isDirectory(folder)) {
      try (Stream<Path> entries = Files.list(folder)) {
        if (entries.findAny().isPresent()) {
          throw new UsageError(folder + ": not empty; name a new folder");
        }
      }
    } else if (Files.exists(folder)) {
      throw new UsageError(folder + ": not a folder");
    }
    return folder;
  }
}
