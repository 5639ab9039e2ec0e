package io.cutcheck.trace;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.io.IOException;
import java.util.function.Consumer;
import java.util.regex.Pattern;

/** Takes a log's line out of whatever a logger or a collector has put around it. */
final class Envelope {
  /** Spares most other lines a parser. */
  private static final Pattern TELLING_KEY =
      Pattern.compile(
          "\"(?:(?:%s)\\\\*\"\\s*:\\s*[{\\[]|(?:seq|end)\\\\+\")"
              .formatted(String.join("|", FileContent.ACTIONS)));

  private Envelope() {}

  /**
   * Passes on the parts of a line that may be a log's.
   *
   * @param line from its first brace, which may be within a quoted string
   * @param texts takes the strings, as Docker and journald keep what a program has printed
   * @param objects takes the objects, without the keys that no log has
   */
  static void open(String line, Consumer<byte[]> texts, Consumer<byte[]> objects) {
    if (TELLING_KEY.matcher(line).find()) {
      search(parsed(line.startsWith("{\\") ? '"' + line : line), texts, objects);
    }
  }

  private static JsonNode parsed(String text) {
    try {
      return FileContent.JSON.readTree(text.getBytes(ISO_8859_1));
    } catch (IOException _) {
      return FileContent.JSON.missingNode();
    }
  }

  private static void search(JsonNode node, Consumer<byte[]> texts, Consumer<byte[]> objects) {
    ObjectNode known = FileContent.JSON.createObjectNode();
    node.propertyStream()
        .filter(it -> FileContent.fits(it.getKey(), it.getValue()))
        .forEach(it -> known.set(it.getKey(), it.getValue()));
    if (FileContent.ACTIONS.stream().anyMatch(known::has)) {
      objects.accept(known.toString().getBytes(UTF_8));
    } else if (node.isTextual()) {
      texts.accept(node.textValue().getBytes(UTF_8));
    } else {
      node.forEach(child -> search(child, texts, objects));
    }
  }
}
