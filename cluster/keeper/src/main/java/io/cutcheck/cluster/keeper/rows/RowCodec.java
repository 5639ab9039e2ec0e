package io.cutcheck.cluster.keeper.rows;

import com.github.luben.zstd.RecyclingBufferPool;
import com.github.luben.zstd.Zstd;
import com.github.luben.zstd.ZstdInputStreamNoFinalizer;
import com.github.luben.zstd.ZstdOutputStreamNoFinalizer;
import io.cutcheck.cluster.catalog.Key;
import io.cutcheck.cluster.catalog.Row;
import io.cutcheck.cluster.catalog.Rows;
import java.io.BufferedInputStream;
import java.io.BufferedOutputStream;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;

/**
 * How rows are written in blocks and snapshots: each a key and a value, both after their length,
 * then a length of -1, and all of that in zstd. A value's length of -1 deletes the row.
 */
public final class RowCodec {
  private static final int NONE = -1;
  private static final int ZSTD_LEVEL = 1;
  private static final int PAGE_BYTES = 256 << 10;

  /** Takes rows some at a time. */
  public interface PageReader {
    void take(List<Row> page) throws IOException, InterruptedException;
  }

  private RowCodec() {}

  static byte[] encode(List<Row> changes) throws IOException {
    var bytes = new ByteArrayOutputStream();
    var out = new DataOutputStream(bytes);
    for (Row change : changes) {
      write(change, out);
    }
    out.writeInt(NONE);
    return Zstd.compress(bytes.toByteArray(), ZSTD_LEVEL);
  }

  static List<Row> decode(byte[] encoded) throws IOException {
    var in = new DataInputStream(new ByteArrayInputStream(Zstd.decompress(encoded)));
    var changes = new ArrayList<Row>();
    for (Row change; (change = read(in)) != null; ) {
      changes.add(change);
    }
    return changes;
  }

  /** Writes the rows whose keys are wanted, and closes the stream. */
  public static void writeAll(Rows rows, Predicate<Key> wanted, OutputStream to)
      throws IOException, InterruptedException {
    var packed = new ZstdOutputStreamNoFinalizer(to, RecyclingBufferPool.INSTANCE, ZSTD_LEVEL);
    try (var out = new DataOutputStream(new BufferedOutputStream(packed, PAGE_BYTES))) {
      forEachPage(
          rows,
          page -> {
            for (Row row : page) {
              if (wanted.test(row.key())) {
                write(row, out);
              }
            }
          });
      out.writeInt(NONE);
    }
  }

  /** Pages shrink where rows are large. */
  static void forEachPage(Rows rows, PageReader reader) throws IOException, InterruptedException {
    Key from = Key.EMPTY;
    int limit = 16;
    for (List<Row> page; !(page = rows.scan(from, Key.EMPTY.end(), limit)).isEmpty(); ) {
      reader.take(page);
      from = page.getLast().key().successor();
      long bytes = page.stream().mapToLong(RowCodec::bytes).sum();
      limit = Math.clamp((long) limit * PAGE_BYTES / bytes, 1, Math.min(2 * limit, 256));
      stopIfInterrupted();
    }
  }

  public static void readAll(InputStream from, PageReader reader)
      throws IOException, InterruptedException {
    var packed = new ZstdInputStreamNoFinalizer(from, RecyclingBufferPool.INSTANCE);
    try (var in = new DataInputStream(new BufferedInputStream(packed, PAGE_BYTES))) {
      var page = new ArrayList<Row>();
      long bytes = 0;
      for (Row row; (row = read(in)) != null; ) {
        page.add(row);
        bytes += bytes(row);
        if (bytes > PAGE_BYTES) {
          reader.take(List.copyOf(page));
          page.clear();
          bytes = 0;
          stopIfInterrupted();
        }
      }
      reader.take(page);
    }
  }

  /** A snapshot may take minutes. */
  private static void stopIfInterrupted() throws InterruptedException {
    if (Thread.interrupted()) {
      throw new InterruptedException();
    }
  }

  private static int bytes(Row row) {
    return row.key().bytes().length + row.value().length;
  }

  private static void write(Row row, DataOutputStream out) throws IOException {
    out.writeInt(row.key().bytes().length);
    out.write(row.key().bytes());
    out.writeInt(row.value() == null ? NONE : row.value().length);
    if (row.value() != null) {
      out.write(row.value());
    }
  }

  private static Row read(DataInputStream in) throws IOException {
    byte[] key = readBytes(in);
    return key == null ? null : new Row(Key.wrap(key), readBytes(in));
  }

  private static byte[] readBytes(DataInputStream in) throws IOException {
    int length = in.readInt();
    if (length == NONE) {
      return null;
    }
    var bytes = new byte[length];
    in.readFully(bytes);
    return bytes;
  }
}
