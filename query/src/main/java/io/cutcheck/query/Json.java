package io.cutcheck.query;

import com.fasterxml.jackson.core.JsonFactory;
import com.fasterxml.jackson.core.JsonGenerator;
import com.fasterxml.jackson.core.StreamReadConstraints;
import com.fasterxml.jackson.core.StreamReadFeature;
import com.fasterxml.jackson.core.StreamWriteFeature;
import com.fasterxml.jackson.core.io.JsonStringEncoder;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import java.util.Collection;
import java.util.stream.Collectors;

/** Something that can stream itself as one JSON value. */
@FunctionalInterface
public interface Json {
  /** Leaves streams open: they belong to the caller. */
  JsonFactory FACTORY =
      JsonFactory.builder()
          .disable(StreamWriteFeature.AUTO_CLOSE_TARGET)
          .disable(StreamWriteFeature.AUTO_CLOSE_CONTENT)
          .disable(StreamReadFeature.AUTO_CLOSE_SOURCE)
          .streamReadConstraints(StreamReadConstraints.builder().maxStringLength(1 << 28).build())
          .build();

  void write(JsonGenerator json) throws IOException;

  /** Writes one line of UTF-8, without its line break. */
  default void writeTo(OutputStream out) throws IOException {
    try (JsonGenerator json = FACTORY.createGenerator(out)) {
      write(json);
    }
  }

  default byte[] toBytes() {
    ByteArrayOutputStream bytes = new ByteArrayOutputStream();
    try {
      writeTo(bytes);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    return bytes.toByteArray();
  }

  default String toJson() {
    return new String(toBytes(), StandardCharsets.UTF_8);
  }

  /** The text as a JSON string, which is also how a query spells it. */
  static String quote(String text) {
    String quoted = new String(JsonStringEncoder.getInstance().quoteAsString(text));
    return '"' + Surrogates.escapeLone(quoted) + '"';
  }

  static Json string(String text) {
    return new Raw(quote(text));
  }

  static Json strings(Collection<String> texts) {
    return new Raw(texts.stream().map(Json::quote).collect(Collectors.joining(",", "[", "]")));
  }

  /** A value that is already JSON. */
  record Raw(String text) implements Json {
    /** Raw text is written as UTF-8, with no escapes added. */
    public Raw {
      text = Surrogates.escapeLone(text);
    }

    @Override
    public void write(JsonGenerator json) throws IOException {
      json.writeRawValue(text);
    }
  }
}
