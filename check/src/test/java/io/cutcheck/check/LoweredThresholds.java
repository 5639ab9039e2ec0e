package io.cutcheck.check;

import java.io.IOException;
import java.net.URL;
import java.net.URLClassLoader;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import javax.tools.ToolProvider;

/**
 * Compiles the checker again with its thresholds lowered, so that small runs take the ways that are
 * otherwise taken only by large ones. Constants are inlined, which is why it needs the source.
 */
final class LoweredThresholds {
  private static final Path SOURCE = Path.of("../verify/src/main/java");
  private static final int LOWERED = 2;

  /** A threshold is known by its name. */
  private static final Pattern THRESHOLD =
      Pattern.compile(
          "(static final (?:int|long) (?!%s\\b)(?:%s)\\w* =\\s*)[0-9(][^;]*;"
              .formatted(
                  // Past these the checker does not take another way, but gives up.
                  "(?:MAX_SIZE|MAX_STORED|MOST_ENTRIES|MOST_DEPTH|MOST_DIGITS)",
                  "MOST_|MAX_|MANY_|FEW|SMALL|SHORT|LONGEST|LARGE|DENSE|BATCH|BLOCK|CLOCK_|CACHED|HEAVIEST|\\w*_REMEMBER|\\w*_SHARE|MAP_BITS|NEARNESS_BITS"));

  private LoweredThresholds() {}

  /** The names of all classes of the checker, in order. */
  static List<String> classesIn(Path folder) throws IOException {
    Path classes = folder.resolve("classes");
    try (Stream<Path> files = Files.walk(classes)) {
      return files
          .map(file -> classes.relativize(file).toString())
          .filter(name -> name.endsWith(".class"))
          .map(name -> name.replaceFirst("\\.class$", "").replace('/', '.'))
          .sorted()
          .toList();
    }
  }

  /** The loader has only the class files of the checker. */
  static ClassLoader compileInto(Path folder) throws IOException {
    Path classes = Files.createDirectories(folder.resolve("classes"));
    List<String> arguments =
        new ArrayList<>(List.of("-proc:none", "-nowarn", "-d", classes.toString()));
    try (Stream<Path> files = Files.walk(SOURCE)) {
      for (Path file : files.filter(it -> it.toString().endsWith(".java")).toList()) {
        Path copy = folder.resolve(SOURCE.relativize(file).toString());
        Files.createDirectories(copy.getParent());
        Files.writeString(
            copy, THRESHOLD.matcher(Files.readString(file)).replaceAll("$1 " + LOWERED + ";"));
        arguments.add(copy.toString());
      }
    }
    if (ToolProvider.getSystemJavaCompiler().run(null, null, null, arguments.toArray(String[]::new))
        != 0) {
      throw new IOException("the checker does not compile with its thresholds lowered");
    }
    return new URLClassLoader(new URL[] {classes.toUri().toURL()}, null);
  }
}
