package io.cutcheck.cluster.store;

import io.cutcheck.cluster.catalog.Catalog;
import io.cutcheck.cluster.catalog.file.FileRow;
import io.cutcheck.cluster.catalog.file.FileSlice;
import io.cutcheck.cluster.catalog.file.StoredFile;
import io.cutcheck.cluster.common.BackgroundTasks;
import io.cutcheck.cluster.common.Blob;
import io.cutcheck.cluster.common.NameRule;
import io.cutcheck.cluster.common.Sha256;
import io.cutcheck.cluster.common.Unavailable;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.random.RandomGenerator;
import java.util.stream.Collectors;

/**
 * Small runs' logs, or their reports, laid end to end. They share a file, and so its syncs, copies
 * and repairs. The catalog has each part's offset, length and hash.
 */
public final class Pack {
  public static final int MOST_BYTES_A_PART = StoredFile.MOST_BYTES_A_PART;

  /** A pack is full with so many parts or bytes. It is written again whenever a part goes. */
  public static final int MOST_PARTS = 128;

  public static final int ENOUGH_BYTES = 4 << 20;

  public static final int MOST_BYTES = 2 * ENOUGH_BYTES;

  /** Ends a pack that has an index: "successr", since in 3.0 only successors had one. */
  private static final long SUCCESSOR = 0x7375636365737372L;

  private static final int READ_AT_ONCE = 16;
  private static final int WHOLE_AT_ONCE = 3;

  /** So many requests to a bucket or a peer cost more than the bytes of all the other parts. */
  private static final int READ_WHOLE_FROM = 6;

  private final List<byte[]> parts = new ArrayList<>();
  private final List<Blob> blobs = new ArrayList<>();

  public void add(byte[] part, Blob blob) {
    parts.add(part);
    blobs.add(blob);
  }

  /** Where it is to be stored. A lone part lies in the folder of its run, like a large one. */
  public String folder(String run, RandomGenerator random) {
    return parts.size() == 1 ? run : newFolder(random);
  }

  public static String newFolder(RandomGenerator random) {
    return StoredFile.PACK + "%012x".formatted(random.nextLong() >>> 16);
  }

  public static boolean isFolder(String name) {
    return name.matches(StoredFile.PACK + "[0-9a-f]{12}");
  }

  public void writeTo(OutputStream out) throws IOException {
    out.write(bytes());
  }

  /**
   * Adds the parts' lengths and the names of their runs. A restored catalog may know none of them,
   * or only the pack that this one replaces.
   *
   * @param runs for each part, the runs whose logs it is, with spaces between them
   */
  public void writeWithNames(List<String> runs, OutputStream out) throws IOException {
    var index = ByteBuffer.allocate(Integer.BYTES * (parts.size() + 1) + Long.BYTES);
    parts.forEach(part -> index.putInt(part.length));
    writeTo(out);
    out.write(String.join("\n", runs).getBytes(StandardCharsets.UTF_8));
    out.write(index.putInt(parts.size()).putLong(SUCCESSOR).array());
  }

  /** The parts of a pack that has an index, by their content. Any other file has none. */
  public static Map<Blob, byte[]> partsOfSuccessor(byte[] file) {
    var parts = new HashMap<Blob, byte[]>();
    partsOf(file).forEach(part -> parts.put(Sha256.of(part.bytes()), part.bytes()));
    return parts;
  }

  /**
   * One part of a stored pack.
   *
   * @param run null if the pack does not say
   */
  public record Part(String run, byte[] bytes) {}

  /**
   * Those of a pack that has an index, in their order, once for each run. Any other file has none.
   */
  public static List<Part> partsOf(byte[] file) {
    var parts = new ArrayList<byte[]>();
    ByteBuffer all = ByteBuffer.wrap(file);
    int end = file.length - Long.BYTES - Integer.BYTES;
    if (end < 0 || all.getLong(end + Integer.BYTES) != SUCCESSOR) {
      return List.of();
    }
    int from = 0;
    for (int left = Math.clamp(all.getInt(end), 0, end / Integer.BYTES); left > 0; left--) {
      int length = Math.clamp(all.getInt(end - Integer.BYTES * left), 0, end - from);
      parts.add(Arrays.copyOfRange(file, from, from + length));
      from += length;
    }
    int namesBytes = Math.max(0, end - Integer.BYTES * parts.size() - from);
    String[] lines = new String(file, from, namesBytes, StandardCharsets.UTF_8).split("\n", -1);
    var named = new ArrayList<Part>();
    for (int at = 0; at < parts.size(); at++) {
      for (String run : (lines.length == parts.size() ? lines[at] : "").split(" ", -1)) {
        named.add(new Part(NameRule.isValid(run) ? run : null, parts.get(at)));
      }
    }
    return named;
  }

  public byte[] bytes() {
    var all = ByteBuffer.allocate(parts.stream().mapToInt(part -> part.length).sum());
    parts.forEach(all::put);
    return all.array();
  }

  /** The parts, in their order, once the pack is stored as this file. */
  public List<FileSlice> slices(StoredFile file) {
    var slices = new ArrayList<FileSlice>();
    long offset = 0;
    for (Blob blob : blobs) {
      slices.add(new FileSlice(file.name(), offset, blob));
      offset += blob.bytes();
    }
    return slices;
  }

  /**
   * The bytes of those of these small slices that can be read now. It gives up after so many that
   * can't.
   */
  public static Map<FileSlice, byte[]> read(
      Catalog catalog,
      RunStore store,
      List<FileSlice> slices,
      int mostFailures,
      BackgroundTasks tasks)
      throws Unavailable {
    var read = new ConcurrentHashMap<FileSlice, byte[]>();
    List<List<FileSlice>> neighbours =
        slices.stream()
            .collect(Collectors.groupingBy(FileSlice::file, TreeMap::new, Collectors.toList()))
            .values()
            .stream()
            .filter(parts -> parts.size() >= READ_WHOLE_FROM)
            .toList();
    ParallelCalls.forEach(
        tasks, WHOLE_AT_ONCE, neighbours, parts -> read.putAll(cutOut(catalog, store, parts)));
    var failures = new AtomicInteger();
    ParallelCalls.forEach(
        tasks,
        READ_AT_ONCE,
        slices.stream().filter(slice -> !read.containsKey(slice)).toList(),
        slice -> {
          try {
            if (failures.get() < mostFailures) {
              read.put(slice, store.bytes(slice));
            }
          } catch (IOException e) {
            failures.incrementAndGet();
          }
        });
    return new HashMap<>(read);
  }

  /** Parts of one pack, from one reading of it all. Those of a damaged pack are left out. */
  private static Map<FileSlice, byte[]> cutOut(
      Catalog catalog, RunStore store, List<FileSlice> parts) {
    var sound = new HashMap<FileSlice, byte[]>();
    try {
      FileRow file = catalog.readRecent(new StoreView.Read(0, parts.getFirst().file())).file();
      if (file != null && file.blob().bytes() <= MOST_BYTES) {
        byte[] all = store.bytes(new FileSlice(file.name(), 0, file.blob()));
        for (FileSlice slice : parts) {
          int from = (int) slice.offset();
          byte[] part = Arrays.copyOfRange(all, from, from + (int) slice.blob().bytes());
          if (Sha256.of(part).equals(slice.blob())) {
            sound.put(slice, part);
          }
        }
      }
      return sound;
    } catch (IOException e) {
      return Map.of();
    }
  }
}
