package io.cutcheck.verify.run;

import static io.cutcheck.verify.run.BlockCursor.require;
import static java.nio.ByteOrder.LITTLE_ENDIAN;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.nio.ByteBuffer;
import java.util.HexFormat;
import java.util.zip.CRC32;

/**
 * Reads a column log as the JSON lines that it stands for. It follows docs/column-logs.md, and
 * shares nothing with the engine's decoder or with any encoder.
 */
final class ColumnLogLines {
  private static final int MOST_WEIGHT = 8 << 20;

  private ColumnLogLines() {}

  /** The log that a writer which has not closed it has written so far. */
  static InputStream withTape(byte[] log, byte[] tape) throws IOException {
    return new ByteArrayInputStream(TapedBytes.of(log, tape));
  }

  static void read(InputStream in, LogFiles.LogReader reader) throws IOException, MisreadLogs {
    byte[] header = in.readNBytes(9);
    require(HexFormat.of().formatHex(header).matches("894355540d0a00010[0-3]"), "a wrong header");
    CRC32 checksum = new CRC32();
    checksum.update(header);
    long events = 0;
    int flags = -1;
    for (byte[] frame = in.readNBytes(8); frame.length > 0; frame = in.readNBytes(8)) {
      boolean isFirst = flags < 0;
      require(isFirst || !isEnd(flags), "bytes follow its end");
      BlockCursor block = new BlockCursor(body(frame, in, checksum));
      flags = block.nextByte();
      boolean hasInit = flags % 2 == 1;
      require(flags < 6 && (isFirst || !hasInit), "a block has wrong flags");
      require(block.varint() == events, "a block does not follow the one before");
      int count = block.count();
      if (count + (hasInit ? 1 : 0) != 1) {
        block.limitWeight(MOST_WEIGHT);
      }
      for (JsonNode line : BlockLines.read(block, count, hasInit)) {
        reader.addLine(line);
      }
      events += count;
    }
    require(flags >= 0 && flags < 4, "it has no block, or its last is open");
    if (isEnd(flags)) {
      reader.addLine(JsonNodeFactory.instance.objectNode().put("end", events));
    }
  }

  private static boolean isEnd(int flags) {
    return (flags & 2) != 0;
  }

  private static byte[] body(byte[] frame, InputStream in, CRC32 checksum) throws IOException {
    require(frame.length == 8, "it ends inside a block");
    ByteBuffer numbers = ByteBuffer.wrap(frame).order(LITTLE_ENDIAN);
    int length = numbers.getInt();
    require(length >= 0, "a block is too heavy");
    byte[] body = in.readNBytes(length);
    require(body.length == length, "it ends inside a block");
    checksum.update(frame, 0, Integer.BYTES);
    checksum.update(body);
    require((int) checksum.getValue() == numbers.getInt(), "a checksum is wrong");
    return body;
  }
}
