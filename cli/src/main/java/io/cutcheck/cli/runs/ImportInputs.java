package io.cutcheck.cli.runs;

import io.cutcheck.trace.files.AppleDouble;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.Stream;

/** The files that an import's arguments stand for: themselves, or those in a folder. */
final class ImportInputs {
  private ImportInputs() {}

  /**
   * @param out the run's folder, which may lie among them
   * @param losses is told of whatever else is in a folder
   */
  static List<Path> files(List<Path> inputs, Path out, Consumer<String> losses) throws IOException {
    List<Path> named =
        Stream.concat(inputs.stream(), Stream.of(out)).map(ImportInputs::plain).toList();
    List<Path> files = new ArrayList<>();
    for (Path input : inputs) {
      if (!Files.isDirectory(input)) {
        files.add(input);
        continue;
      }
      try (Stream<Path> entries = Files.list(input)) {
        for (Path entry : entries.sorted().toList()) {
          if (named.contains(plain(entry))) {
            continue;
          }
          if (!Files.isRegularFile(entry)) {
            losses.accept(entry + " is no file, and is not read");
          } else if (!isOfMacOs(entry)) {
            files.add(entry);
          }
        }
      }
    }
    return files;
  }

  private static Path plain(Path path) {
    return path.toAbsolutePath().normalize();
  }

  private static boolean isOfMacOs(Path file) throws IOException {
    String name = file.getFileName().toString();
    if (!name.startsWith(AppleDouble.PREFIX)) {
      return name.equals(".DS_Store");
    }
    try (InputStream content = Files.newInputStream(file)) {
      return AppleDouble.isStartOf(content);
    }
  }
}
