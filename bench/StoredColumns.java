import com.github.luben.zstd.Zstd;
import com.github.luben.zstd.ZstdCompressCtx;
import com.github.luben.zstd.ZstdDecompressCtx;
import io.cutcheck.trace.RunSource;
import io.cutcheck.trace.Trace;
import io.cutcheck.trace.Traces;
import java.lang.management.ManagementFactory;
import java.lang.reflect.Array;
import java.lang.reflect.Field;
import java.lang.reflect.Modifier;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;

/**
 * What a file of a trace's columns would cost to write, to keep and to load, against parsing the
 * logs again. It takes every array of the trace by reflection, and stores it in memory in blocks:
 * plain, under zstd, and under zstd with each int array as differences. Times are the thread's CPU,
 * with no disk and no checksum. Each argument is a folder of {@code .jsonl.zst} logs.
 *
 * <p>{@code java -XX:+UseTransparentHugePages -Xms2g -cp $JAR bench/StoredColumns.java RUN...}
 */
public final class StoredColumns {
  private static final int BLOCK = 1 << 15;

  private enum Coding { PLAIN, ZSTD, DIFFERENCES }

  public static void main(String[] runs) throws Exception {
    for (String run : runs) {
      long logBytes = 0;
      try (var logs = Files.newDirectoryStream(Path.of(run), "*.jsonl.zst")) {
        for (Path log : logs) {
          logBytes += Files.size(log);
        }
      }
      for (int round = 1; round <= 5; round++) {
        long start = now();
        Trace trace = Traces.read(RunSource.of(Path.of(run)));
        System.out.printf("%s: logs %d MB, parse %d ms", Path.of(run).getFileName(), logBytes >> 20, now() - start);
        List<Object> arrays = new ArrayList<>();
        collect(trace, arrays, Collections.newSetFromMap(new IdentityHashMap<>()));
        for (Coding coding : Coding.values()) {
          measure(arrays, coding);
        }
        System.out.println();
      }
    }
  }

  private static void measure(List<Object> arrays, Coding coding) {
    ByteBuffer buffer = ByteBuffer.allocate(8 * BLOCK).order(ByteOrder.LITTLE_ENDIAN);
    byte[] packed = new byte[(int) Zstd.compressBound(8 * BLOCK)];
    List<byte[]> blocks = new ArrayList<>();
    List<Object> loaded = new ArrayList<>();
    System.gc();
    try (var compressor = new ZstdCompressCtx().setLevel(1); var decompressor = new ZstdDecompressCtx()) {
      long start = now();
      for (Object array : arrays) {
        for (int from = 0; from < Array.getLength(array); from += BLOCK) {
          int size = put(array, from, buffer, coding);
          blocks.add(coding == Coding.PLAIN ? Arrays.copyOf(buffer.array(), size)
              : Arrays.copyOf(packed, compressor.compressByteArray(packed, 0, packed.length, buffer.array(), 0, size)));
        }
      }
      long written = now();
      var next = blocks.iterator();
      for (Object array : arrays) {
        loaded.add(Array.newInstance(array.getClass().componentType(), Array.getLength(array)));
        for (int from = 0; from < Array.getLength(array); from += BLOCK) {
          byte[] block = next.next();
          if (coding == Coding.PLAIN) {
            buffer.put(0, block);
          } else {
            decompressor.decompressByteArray(buffer.array(), 0, 8 * BLOCK, block, 0, block.length);
          }
          get(loaded.getLast(), from, buffer, coding);
        }
      }
      System.out.printf("; %s %d MB, write %d ms, load %d ms", coding, blocks.stream().mapToLong(block -> block.length).sum() >> 20, written - start, now() - written);
    }
    if (!Objects.deepEquals(arrays.toArray(), loaded.toArray())) {
      throw new AssertionError("the columns came back changed");
    }
  }

  private static int put(Object array, int from, ByteBuffer buffer, Coding coding) {
    int count = Math.min(BLOCK, Array.getLength(array) - from);
    switch (array) {
      case byte[] bytes -> buffer.put(0, bytes, from, count);
      case char[] chars -> buffer.asCharBuffer().put(chars, from, count);
      case long[] longs -> buffer.asLongBuffer().put(longs, from, count);
      case int[] ints when coding == Coding.DIFFERENCES -> split(ints, from, count, buffer.array());
      default -> buffer.asIntBuffer().put((int[]) array, from, count);
    }
    return count * (array instanceof byte[] ? 1 : array instanceof char[] ? 2 : array instanceof int[] ? 4 : 8);
  }

  private static void get(Object array, int from, ByteBuffer buffer, Coding coding) {
    int count = Math.min(BLOCK, Array.getLength(array) - from);
    switch (array) {
      case byte[] bytes -> buffer.get(0, bytes, from, count);
      case char[] chars -> buffer.asCharBuffer().get(chars, from, count);
      case long[] longs -> buffer.asLongBuffer().get(longs, from, count);
      case int[] ints when coding == Coding.DIFFERENCES -> join(buffer.array(), ints, from, count);
      default -> buffer.asIntBuffer().get((int[]) array, from, count);
    }
  }

  /** Zigzagged differences, in four planes of bytes. */
  private static void split(int[] ints, int from, int count, byte[] planes) {
    for (int i = 0, last = 0; i < count; last = ints[from + i++]) {
      int zigzag = ints[from + i] - last << 1 ^ ints[from + i] - last >> 31;
      planes[i] = (byte) zigzag;
      planes[count + i] = (byte) (zigzag >> 8);
      planes[2 * count + i] = (byte) (zigzag >> 16);
      planes[3 * count + i] = (byte) (zigzag >> 24);
    }
  }

  private static void join(byte[] planes, int[] ints, int from, int count) {
    for (int i = 0, last = 0; i < count; i++) {
      int zigzag = planes[i] & 255 | (planes[count + i] & 255) << 8 | (planes[2 * count + i] & 255) << 16 | planes[3 * count + i] << 24;
      ints[from + i] = last += zigzag >>> 1 ^ -(zigzag & 1);
    }
  }

  private static void collect(Object object, List<Object> arrays, Set<Object> seen) throws Exception {
    if (object == null || !seen.add(object)) {
      return;
    }
    if (object.getClass().isArray()) {
      arrays.add(object);
    } else if (object instanceof Map<?, ?> map) {
      for (Object value : map.values()) {
        collect(value, arrays, seen);
      }
    } else if (object.getClass().getPackageName().equals("io.cutcheck.trace")) {
      for (Field field : object.getClass().getDeclaredFields()) {
        if (!Modifier.isStatic(field.getModifiers()) && !field.getType().isPrimitive()) {
          field.setAccessible(true);
          collect(field.get(object), arrays, seen);
        }
      }
    }
  }

  private static long now() {
    return ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime() / 1_000_000;
  }
}
