package io.cutcheck.view;

import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.util.List;
import java.util.Optional;
import java.util.Properties;

/**
 * One file of an npm package that comes as a WebJar. The versions are in this module's pom.xml.
 *
 * @param specifier the name by which scripts ask for it
 * @param npmPackage the package's name on npm
 * @param file its path in the package
 */
record FrontEndLibrary(String specifier, String npmPackage, String file) {
  static final List<FrontEndLibrary> ALL =
      List.of(
          module("@codemirror/autocomplete", "dist/index.js"),
          module("@codemirror/commands", "dist/index.js"),
          module("@codemirror/language", "dist/index.js"),
          module("@codemirror/lint", "dist/index.js"),
          module("@codemirror/state", "dist/index.js"),
          module("@codemirror/view", "dist/index.js"),
          module("@lezer/common", "dist/index.js"),
          module("@lezer/highlight", "dist/index.js"),
          module("@marijn/find-cluster-break", "src/index.js"),
          module("crelt", "index.js"),
          module("style-mod", "src/style-mod.js"),
          module("w3c-keyname", "index.js"),
          module("uplot", "dist/uPlot.esm.js"),
          new FrontEndLibrary("uplot.css", "uplot", "dist/uPlot.min.css"));

  private static FrontEndLibrary module(String npmPackage, String file) {
    return new FrontEndLibrary(npmPackage, npmPackage, file);
  }

  static Optional<FrontEndLibrary> servedAs(String fileName) {
    return ALL.stream().filter(library -> library.fileName().equals(fileName)).findFirst();
  }

  /** The name under which the node serves it, such as {@code codemirror-view.js}. */
  String fileName() {
    return npmPackage.replace("@", "").replace('/', '-') + file.substring(file.lastIndexOf('.'));
  }

  /** Its place on the class path. */
  String path() {
    String artifact = npmPackage.replace("@", "").replace("/", "__");
    String descriptor = "/META-INF/maven/org.webjars.npm/" + artifact + "/pom.properties";
    try (InputStream in = FrontEndLibrary.class.getResourceAsStream(descriptor)) {
      Properties properties = new Properties();
      properties.load(in);
      return "/META-INF/resources/webjars/%s/%s/%s"
          .formatted(artifact, properties.getProperty("version"), file);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
