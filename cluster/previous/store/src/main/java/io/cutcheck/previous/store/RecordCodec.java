package io.cutcheck.previous.store;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.core.JsonGenerator;
import io.cutcheck.previous.catalog.CatalogJson;
import io.cutcheck.cluster.common.Sha256;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.nio.ByteBuffer;
import java.nio.channels.Channels;
import java.nio.channels.SeekableByteChannel;
import java.security.DigestOutputStream;
import java.security.MessageDigest;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.Optional;

/** Writes a record as one line, {@code SHA256 JSON}, so that damage is noticed when it is read. */
public final class RecordCodec {
  private static final int JSON_AT = 65;
  private static final int PIECE_BYTES = 64 << 10;

  private RecordCodec() {}

  public static byte[] encode(Object record) {
    byte[] json = CatalogJson.toBytes(record);
    return ByteBuffer.allocate(JSON_AT + json.length + 1)
        .put((Sha256.of(json).hash() + " ").getBytes(UTF_8))
        .put(json)
        .put((byte) '\n')
        .array();
  }

  /** The same line, for a record that may be too large to hold once more. It is made twice. */
  static void write(Object record, OutputStream out) throws IOException {
    var writer = CatalogJson.MAPPER.writer().without(JsonGenerator.Feature.AUTO_CLOSE_TARGET);
    MessageDigest digest = Sha256.newDigest();
    writer.writeValue(new DigestOutputStream(OutputStream.nullOutputStream(), digest), record);
    out.write((HexFormat.of().formatHex(digest.digest()) + " ").getBytes(UTF_8));
    writer.writeValue(out, record);
    out.write('\n');
  }

  /** As {@link #decode}, for a file of one line, whose bytes it does not hold. */
  static <T> Optional<T> read(SeekableByteChannel file, Class<T> type) throws IOException {
    InputStream in = Channels.newInputStream(file);
    String head = new String(in.readNBytes(JSON_AT), UTF_8);
    MessageDigest digest = Sha256.newDigest();
    byte[] piece = new byte[PIECE_BYTES];
    for (long left = file.size() - JSON_AT - 1; left > 0; left -= PIECE_BYTES) {
      digest.update(piece, 0, in.readNBytes(piece, 0, (int) Math.min(left, PIECE_BYTES)));
    }
    return file.size() > JSON_AT && head.startsWith(HexFormat.of().formatHex(digest.digest()))
        ? Optional.of(
            CatalogJson.MAPPER.readValue(Channels.newInputStream(file.position(JSON_AT)), type))
        : Optional.empty();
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
