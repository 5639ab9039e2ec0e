package io.cutcheck.view;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.databind.ObjectMapper;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.util.Base64;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.zip.GZIPOutputStream;

/**
 * The page's static files. Scripts are plain ES modules, which find each other through an import
 * map. A served page maps them to the node's URLs, and a saved page to {@code data:} URLs.
 */
public final class PageAssets {
  /** The modules that a saved page needs: all that {@code main.js} imports statically. */
  static final List<String> SAVED_MODULES =
      List.of(
          ("api arrows batch cancel cluster diagnosis diagram diagram-tools dom drawing geometry"
                  + " groups home issues keyboard main path progress query-box run spread standing"
                  + " status tooltips verdict")
              .split(" "));

  private static final String HEAD_MARKER = "<!-- scripts and styles -->";
  private static final String SERVED_IMPORTS = servedImports();

  /**
   * The Content-Security-Policy of a served page. No script but our own runs, none can turn text
   * into markup, and nothing leaves the site.
   */
  public static final String POLICY =
      policy("'self' 'sha256-" + sha256(SERVED_IMPORTS) + "'", "'self'")
          + "; connect-src 'self'; frame-ancestors 'none'";

  /** A file's content, and its media type. */
  public record Asset(String mediaType, byte[] bytes) {
    /** The content for {@code Content-Encoding: gzip}. */
    public byte[] gzipped() throws IOException {
      var packed = new ByteArrayOutputStream();
      try (var out = new GZIPOutputStream(packed)) {
        out.write(bytes);
      }
      return packed.toByteArray();
    }
  }

  private PageAssets() {}

  /** The file of that name, such as {@code index.html}. */
  public static Optional<Asset> file(String name) {
    if (!name.matches("[a-z0-9-]+\\.(html|css|js)")) {
      return Optional.empty();
    }
    String extension = name.substring(name.indexOf('.') + 1);
    String type = "text/" + (extension.equals("js") ? "javascript" : extension) + "; charset=utf-8";
    Optional<byte[]> bytes =
        name.equals("index.html")
            ? Optional.of(servedDocument().getBytes(UTF_8))
            : resource(
                FrontEndLibrary.servedAs(name).map(FrontEndLibrary::path).orElse("page/" + name));
    return bytes.map(content -> new Asset(type, content));
  }

  private static String servedDocument() {
    return document(
        """
        <link rel="stylesheet" href="page/page.css">
        <link rel="stylesheet" href="page/diagram.css">
        <script type="importmap">%s</script>
        <script type="module" src="page/main.js"></script>
        """
            .formatted(SERVED_IMPORTS));
  }

  private static String servedImports() {
    Map<String, String> imports = new TreeMap<>(Map.of("page/", "./page/"));
    FrontEndLibrary.ALL.forEach(
        library -> imports.put(library.specifier(), "./page/" + library.fileName()));
    return importMap(imports);
  }

  /** The whole page as one document, which answers its calls from this JSON and makes none. */
  static String savedDocument(String answers) {
    Map<String, String> imports = new TreeMap<>();
    for (String module : SAVED_MODULES) {
      imports.put(
          "page/" + module + ".js",
          "data:text/javascript;charset=utf-8;base64,"
              + Base64.getEncoder().encodeToString(text(module + ".js").getBytes(UTF_8)));
    }
    // A module passes its nonce on to those it imports. No log can contain the hash of itself.
    String nonce = sha256(answers);
    String source = "'nonce-" + nonce + "'";
    return document(
        """
        <meta http-equiv="Content-Security-Policy" content="%1$s">
        <style nonce="%2$s">%3$s</style>
        <script type="application/json" id="saved">%4$s</script>
        <script type="importmap" nonce="%2$s">%5$s</script>
        <script type="module" nonce="%2$s">import 'page/main.js';</script>
        """
            .formatted(
                policy(source, source),
                nonce,
                text("page.css") + text("diagram.css"),
                embedded(answers),
                importMap(imports)));
  }

  /** Escapes JSON so that it can't end the element in which it lies. */
  static String embedded(String json) {
    return json.replace("<", "\\u003c");
  }

  private static String document(String head) {
    return text("index.html").replace(HEAD_MARKER, head);
  }

  private static String importMap(Map<String, String> imports) {
    return new ObjectMapper().valueToTree(Map.of("imports", imports)).toString();
  }

  private static String text(String name) {
    return new String(resource("page/" + name).orElseThrow(), UTF_8);
  }

  private static Optional<byte[]> resource(String path) {
    try (InputStream in = PageAssets.class.getResourceAsStream(path)) {
      return in == null ? Optional.empty() : Optional.of(in.readAllBytes());
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private static String policy(String scripts, String styles) {
    return "default-src 'none'; script-src %s; style-src %s; img-src data:; base-uri 'none';"
            .formatted(scripts, styles)
        + " form-action 'none'; require-trusted-types-for 'script'";
  }

  private static String sha256(String text) {
    try {
      byte[] hash = MessageDigest.getInstance("SHA-256").digest(text.getBytes(UTF_8));
      return Base64.getEncoder().encodeToString(hash);
    } catch (NoSuchAlgorithmException e) {
      throw new IllegalStateException("every JVM has SHA-256", e);
    }
  }
}
