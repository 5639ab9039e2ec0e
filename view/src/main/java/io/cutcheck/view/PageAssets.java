package io.cutcheck.view;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.util.Base64;
import java.util.HashSet;
import java.util.Optional;
import java.util.Set;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** The page's files, which are served as they are written, or joined into one. */
public final class PageAssets {
  /** No script but our own runs, none can turn text into markup, and nothing leaves the site. */
  public static final String POLICY =
      policy("'self'", "'self'") + "; connect-src 'self'; frame-ancestors 'none'";

  private static final Pattern IMPORT = Pattern.compile("(?m)^import [^;]* from '\\./(.*)';\\R");

  public record File(String mediaType, byte[] bytes) {}

  private PageAssets() {}

  /** The file of that name, such as {@code index.html}. */
  public static Optional<File> file(String name) {
    if (!name.matches("[a-z]+\\.(html|css|js)")) {
      return Optional.empty();
    }
    String extension = name.substring(name.indexOf('.') + 1);
    String type = "text/" + (extension.equals("js") ? "javascript" : extension);
    try (InputStream in = PageAssets.class.getResourceAsStream("page/" + name)) {
      return in == null
          ? Optional.empty()
          : Optional.of(new File(type + "; charset=utf-8", in.readAllBytes()));
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** The whole page as one document, which answers its calls from this JSON and makes none. */
  static String standingAlone(String answers) {
    String script = joined("main.js", new HashSet<>());
    String style = text("page.css") + text("diagram.css");
    String head =
        """
        <meta http-equiv="Content-Security-Policy" content="%s">
        <style>%s</style>
        <script type="application/json" id="saved">%s</script>
        <script type="module">%s</script>
        """
            .formatted(policy(hash(script), hash(style)), style, embedded(answers), script);
    return text("index.html")
        .replaceFirst("(?s)<!-- files -->.*<!-- end -->", Matcher.quoteReplacement(head));
  }

  /** JSON that can't end the element in which it lies. */
  static String embedded(String json) {
    return json.replace("<", "\\u003c");
  }

  /** A module after all that it imports. So no two modules may declare the same name. */
  private static String joined(String module, Set<String> done) {
    if (!done.add(module)) {
      return "";
    }
    String text = text(module);
    StringBuilder script = new StringBuilder();
    IMPORT.matcher(text).results().forEach(found -> script.append(joined(found.group(1), done)));
    return script + IMPORT.matcher(text).replaceAll("").replaceAll("(?m)^export ", "");
  }

  /** With line breaks as a browser reads them, since it hashes what it has read. */
  private static String text(String name) {
    return new String(file(name).orElseThrow().bytes(), UTF_8).replace("\r\n", "\n");
  }

  private static String policy(String scripts, String styles) {
    return "default-src 'none'; script-src %s; style-src %s; img-src data:; base-uri 'none';"
            .formatted(scripts, styles)
        + " form-action 'none'; require-trusted-types-for 'script'";
  }

  private static String hash(String text) {
    try {
      byte[] hash = MessageDigest.getInstance("SHA-256").digest(text.getBytes(UTF_8));
      return "'sha256-" + Base64.getEncoder().encodeToString(hash) + "'";
    } catch (NoSuchAlgorithmException e) {
      throw new IllegalStateException("every JVM has SHA-256", e);
    }
  }
}
