package io.cutcheck.verify.run;

import static java.nio.ByteOrder.LITTLE_ENDIAN;
import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.databind.JsonNode;
import io.cutcheck.log.columns.ColumnStream;
import io.cutcheck.log.columns.EventColumns;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.Map;
import java.util.function.BooleanSupplier;
import java.util.zip.CRC32;

/** Gives lines, as the checker has them, to the library's encoder. */
final class EncodedLines {
  private EncodedLines() {}

  static byte[] of(List<JsonNode> lines, BooleanSupplier endsBlock) {
    var out = new ByteArrayOutputStream();
    try {
      var log = new ColumnStream(out, 0);
      for (JsonNode line : lines) {
        if (line.has("init")) {
          state(line.get("init"), log.event());
          log.endInit();
        } else if (!line.has("end")) {
          event(line, log.event());
          log.endEvent();
          if (endsBlock.getAsBoolean()) {
            log.flush();
          }
        }
      }
      log.finish(lines.stream().anyMatch(line -> line.has("end")));
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    return out.toByteArray();
  }

  /** Makes the checksums right, as far as the blocks' lengths lead. */
  static byte[] withRightChecksums(byte[] log) {
    ByteBuffer bytes = ByteBuffer.wrap(log).order(LITTLE_ENDIAN);
    var checksum = new CRC32();
    checksum.update(log, 0, 9);
    for (int at = 9; at + 8 <= log.length; at += 8 + bytes.getInt(at)) {
      if (Integer.toUnsignedLong(bytes.getInt(at)) > log.length - at - 8) {
        break;
      }
      checksum.update(log, at, 4);
      checksum.update(log, at + 8, bytes.getInt(at));
      bytes.putInt(at + 4, (int) checksum.getValue());
    }
    return log;
  }

  private static void event(JsonNode line, EventColumns event) {
    if (line.has("ts")) {
      event.timestamp(line.get("ts").asText());
    }
    if (line.has("label")) {
      event.label(event.text(line.get("label").asText()));
    }
    if (line.has("meta")) {
      JsonNode meta = line.get("meta");
      byte[] json = (meta.isTextual() ? meta.asText() : meta.toString()).getBytes(UTF_8);
      event.meta(json, 0, json.length);
    }
    state(line.path("set"), event);
    line.path("recv").forEach(id -> event.receive(event.id(id.asText())));
    line.path("recv_again").forEach(id -> event.receiveAgain(event.id(id.asText())));
    for (JsonNode send : line.path("send")) {
      event.send(event.id(send.get("id").asText()), event.text(send.get("to").asText()));
      send.path("data")
          .forEachEntry((name, it) -> event.field(event.text(name), type(it), value(it, event)));
    }
  }

  private static void state(JsonNode state, EventColumns event) {
    for (Map.Entry<String, JsonNode> entry : state.properties()) {
      int name = event.text(entry.getKey());
      JsonNode value = entry.getValue();
      if (value.isNull()) {
        event.clear(name);
      } else if (!value.isObject()) {
        event.set(name, type(value), value(value, event));
      } else if (value.isEmpty()) {
        event.declare(name);
      }
      value.forEachEntry(
          (key, it) -> {
            if (it.isNull()) {
              event.remove(name, event.key(key));
            } else {
              event.put(name, event.key(key), type(it), value(it, event));
            }
          });
    }
  }

  private static int type(JsonNode value) {
    if (value.isTextual()) {
      return EventColumns.STRING;
    }
    return value.isBoolean() ? EventColumns.BOOLEAN : EventColumns.INTEGER;
  }

  private static long value(JsonNode value, EventColumns event) {
    return value.isTextual() ? event.text(value.asText()) : value.asLong();
  }
}
