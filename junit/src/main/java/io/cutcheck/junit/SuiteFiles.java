package io.cutcheck.junit;

import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.extension.ExtensionConfigurationException;

/** Finds or writes the suite files that an annotation asks for. */
final class SuiteFiles {
  private final Class<?> testClass;
  private final Path folder;
  private int written;

  SuiteFiles(Class<?> testClass, Path folder) {
    this.testClass = testClass;
    this.folder = folder;
  }

  List<Path> of(Cutcheck annotation) throws IOException {
    List<Path> suites = new ArrayList<>();
    if (annotation.query().length > 0) {
      suites.add(Files.writeString(newFile(), toml(annotation)));
    }
    for (String name : annotation.suite()) {
      suites.add(Files.isRegularFile(Path.of(name)) ? Path.of(name) : copyResource(name));
    }
    return suites;
  }

  private Path copyResource(String name) throws IOException {
    String resource = testClass.getResource(name) == null ? "/" + name : name;
    try (InputStream in = testClass.getResourceAsStream(resource)) {
      if (in == null) {
        throw new ExtensionConfigurationException(
            "the suite " + name + " is neither a file nor on the class path");
      }
      return Files.write(newFile(), in.readAllBytes());
    }
  }

  private Path newFile() {
    return folder.resolve("suite-" + ++written + ".toml");
  }

  private static String toml(Cutcheck annotation) {
    StringBuilder toml = new StringBuilder();
    int number = 0;
    for (String query : annotation.query()) {
      toml.append("[query").append(++number).append("]\nquery = ").append(quoted(query.strip()));
      if (!annotation.expect().isEmpty()) {
        toml.append("\nexpect = ").append(quoted(annotation.expect()));
      }
      toml.append('\n');
    }
    return toml.toString();
  }

  private static String quoted(String text) {
    return '"' + text.replace("\\", "\\\\").replace("\"", "\\\"").replaceAll("\\R", "\\\\n") + '"';
  }
}
