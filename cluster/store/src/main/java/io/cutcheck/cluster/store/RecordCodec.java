package io.cutcheck.cluster.store;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.cutcheck.cluster.catalog.CatalogJson;
import io.cutcheck.cluster.common.Sha256;
import java.io.IOException;
import java.util.Arrays;
import java.util.Optional;

/** Writes a record as one line, {@code SHA256 JSON}, so that damage is noticed when it is read. */
public final class RecordCodec {
  private static final int JSON_AT = 65;

  private RecordCodec() {}

  public static byte[] encode(Object record) {
    byte[] json = CatalogJson.toBytes(record);
    return (Sha256.of(json).hash() + " " + new String(json, UTF_8) + "\n").getBytes(UTF_8);
  }

  /** Empty if the line is damaged. */
  public static <T> Optional<T> decode(byte[] line, Class<T> type) throws IOException {
    if (line.length <= JSON_AT) {
      return Optional.empty();
    }
    byte[] json = Arrays.copyOfRange(line, JSON_AT, line.length - 1);
    return new String(line, 0, JSON_AT - 1, UTF_8).equals(Sha256.of(json).hash())
        ? Optional.of(CatalogJson.MAPPER.readValue(json, type))
        : Optional.empty();
  }
}
