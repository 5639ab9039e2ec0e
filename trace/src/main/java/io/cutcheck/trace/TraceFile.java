package io.cutcheck.trace;

import java.io.BufferedOutputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.zip.CRC32C;
import java.util.zip.CheckedOutputStream;

/**
 * A trace's columns in a temporary file, which loads many times faster than the logs are parsed.
 * The format has no version, and the checksum is kept only here, so no other process can load the
 * file.
 *
 * @param checksum the CRC-32C of the whole file
 */
public record TraceFile(Path path, long bytes, long checksum) {
  /** Writes a trace as it was read, without a skew. On a failure the caller deletes the file. */
  public static TraceFile write(Trace trace, Path path) throws IOException {
    var crc = new CRC32C();
    try (var file = new CheckedOutputStream(Files.newOutputStream(path), crc);
        var data = new DataOutputStream(new BufferedOutputStream(file, 1 << 16));
        var out = new ColumnOutput(data)) {
      trace.writeTo(out);
    }
    return new TraceFile(path, Files.size(path), crc.getValue());
  }

  /** Fails, and never gives a wrong trace, if the file has changed since it was written. */
  public Trace load() throws IOException {
    byte[] content = Files.size(path) == bytes ? Files.readAllBytes(path) : new byte[0];
    var crc = new CRC32C();
    crc.update(content);
    if (content.length != bytes || crc.getValue() != checksum) {
      throw new IOException(path + " has changed since it was written");
    }
    try (var in = new ColumnInput(ByteBuffer.wrap(content))) {
      return Trace.readFrom(in);
    }
  }
}
