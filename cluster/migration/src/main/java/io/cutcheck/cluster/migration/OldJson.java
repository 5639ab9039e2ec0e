package io.cutcheck.cluster.migration;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.annotation.JsonSetter;
import com.fasterxml.jackson.annotation.Nulls;
import com.fasterxml.jackson.databind.DeserializationFeature;
import com.fasterxml.jackson.databind.ObjectMapper;
import io.cutcheck.cluster.common.Sha256;
import java.io.IOException;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/** How the old versions wrote records. A list or map that one of them leaves out is empty. */
final class OldJson {
  private static final int HASH_DIGITS = 64;
  private static final ObjectMapper MAPPER =
      new ObjectMapper().disable(DeserializationFeature.FAIL_ON_UNKNOWN_PROPERTIES);

  static {
    for (Class<?> type : List.of(List.class, Map.class)) {
      MAPPER.configOverride(type).setSetterInfo(JsonSetter.Value.forValueNulls(Nulls.AS_EMPTY));
    }
  }

  private OldJson() {}

  static <T> T parse(byte[] json, Class<T> type, String place) {
    try {
      return MAPPER.readValue(json, type);
    } catch (IOException e) {
      throw UpgradeRefused.unsound(place + " can't be read");
    }
  }

  /** From a file or object of the form {@code SHA256 JSON}. Empty if that is damaged. */
  static <T> Optional<T> decode(byte[] line, Class<T> type, String place) {
    return Optional.of(line)
        .filter(_ -> line.length > HASH_DIGITS + 1)
        .map(_ -> Arrays.copyOfRange(line, HASH_DIGITS + 1, line.length - 1))
        .filter(json -> Sha256.of(json).hash().equals(new String(line, 0, HASH_DIGITS, UTF_8)))
        .map(json -> parse(json, type, place));
  }

  /** The number by which notes and tombstones name something that has no random id. */
  static long idOf(String key, Object value) {
    String hash = Sha256.of((key + " " + value).getBytes(UTF_8)).hash();
    return HexFormat.fromHexDigitsToLong(hash, 0, 12);
  }
}
