package io.cutcheck.junit;

import java.io.IOException;
import java.io.InputStream;
import java.net.JarURLConnection;
import java.net.URI;
import java.net.URL;
import java.net.URLConnection;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Collections;
import java.util.jar.JarEntry;
import java.util.jar.JarFile;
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

  Path ofQueries(Cutcheck annotation) throws IOException {
    return Files.writeString(folder.resolve("suite-" + ++written + ".toml"), toml(annotation));
  }

  /** A suite stays among its neighbours, since it may include them. */
  Path find(String name) throws IOException {
    if (Files.isRegularFile(Path.of(name))) {
      return Path.of(name);
    }
    URL resource = testClass.getResource(testClass.getResource(name) == null ? "/" + name : name);
    if (resource == null) {
      throw new ExtensionConfigurationException(
          "the suite " + name + " is neither a file nor on the class path");
    }
    URLConnection connection = resource.openConnection();
    return connection instanceof JarURLConnection
        ? unpackSuites((JarURLConnection) connection)
        : Path.of(URI.create(resource.toString()));
  }

  private Path unpackSuites(JarURLConnection suite) throws IOException {
    Path root = folder.resolve("suites-" + ++written).normalize();
    suite.setUseCaches(false);
    try (JarFile jar = suite.getJarFile()) {
      for (JarEntry entry : Collections.list(jar.entries())) {
        Path file = root.resolve(entry.getName()).normalize();
        boolean wanted =
            entry.getName().endsWith(".toml") || entry.getName().equals(suite.getEntryName());
        if (wanted && file.startsWith(root)) {
          Files.createDirectories(file.getParent());
          try (InputStream in = jar.getInputStream(entry)) {
            Files.copy(in, file);
          }
        }
      }
    }
    return root.resolve(suite.getEntryName());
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
