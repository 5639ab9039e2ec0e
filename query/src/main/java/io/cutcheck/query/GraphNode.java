package io.cutcheck.query;

import com.fasterxml.jackson.core.JsonGenerator;
import java.io.IOException;
import java.util.Arrays;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.LongStream;

/**
 * A graph's node or a register's key. An integer is its decimal text. In JSON it is a string, or
 * for a tuple a list of strings.
 */
public record GraphNode(List<String> texts, boolean isTuple)
    implements Json, Comparable<GraphNode> {
  public GraphNode {
    texts = List.copyOf(texts);
  }

  /** From a {@link JsonReader#tree}. */
  public static GraphNode read(Object tree) {
    return switch (tree) {
      case List<?> items -> new GraphNode(items.stream().map(String::valueOf).toList(), true);
      case long[] items ->
          new GraphNode(LongStream.of(items).mapToObj(Long::toString).toList(), true);
      case null, default -> new GraphNode(List.of(String.valueOf(tree)), false);
    };
  }

  /** As a query would spell it, with long texts cut short. */
  public String inWords() {
    return texts.stream()
        .map(it -> it.matches("0|-?[1-9][0-9]{0,17}") ? it : Json.quote(Surrogates.shorten(it, 80)))
        .collect(Collectors.joining(", ", isTuple ? "(" : "", isTuple ? ")" : ""));
  }

  @Override
  public int compareTo(GraphNode other) {
    int sign = Boolean.compare(isTuple, other.isTuple);
    return sign != 0
        ? sign
        : Arrays.compare(texts.toArray(String[]::new), other.texts.toArray(String[]::new));
  }

  @Override
  public void write(JsonGenerator json) throws IOException {
    if (isTuple) {
      json.writeArray(texts.toArray(String[]::new), 0, texts.size());
    } else {
      json.writeString(texts.getFirst());
    }
  }
}
