package io.cutcheck.cluster.archive;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.WRITE;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.zip.CRC32C;

/**
 * The files of a holder's log. A record is a length, a check, and a block, which has its own
 * checksum. The check covers the file's name and the record's offset, so a scan that hunts for the
 * next record after damage never takes a part of a payload for one.
 */
final class LogSegments {
  /** A segment that has reached this size takes no more. */
  static final int FULL_BYTES = 4 << 20;

  private static final int LARGEST_BYTES = 4 * FULL_BYTES;
  private static final int HEADER_BYTES = 8;
  private static final int LEAST_RECORD_BYTES = HEADER_BYTES + BlockId.HASH_BYTES;

  private LogSegments() {}

  static String name(BlockId after, long salt) {
    return prefix(after) + String.format(Locale.ROOT, "%016x.log", salt);
  }

  private static String prefix(BlockId after) {
    return String.format(Locale.ROOT, "%016x-%018d-", after.cluster(), after.position() + 1);
  }

  static boolean isSegment(Path file) {
    return file.getFileName().toString().matches("[0-9a-f]{16}-[0-9]{18}-[0-9a-f]{16}\\.log");
  }

  /** Whether its name says that it is of this cluster, and starts at this block or before. */
  static boolean startsBy(Path file, BlockId id) {
    String name = file.getFileName().toString();
    String later = prefix(id);
    return name.regionMatches(0, later, 0, later.indexOf('-')) && name.compareTo(later) < 0;
  }

  static int recordBytes(LogBlock block) {
    return HEADER_BYTES + block.encoded().length;
  }

  /** Adds blocks that continue the stretch, with one write and one sync. */
  static BlockRange append(BlockRange stretch, List<LogBlock> blocks) throws IOException {
    var records = ByteBuffer.allocate(blocks.stream().mapToInt(LogSegments::recordBytes).sum());
    byte[] name = nameBytes(stretch.file());
    for (LogBlock block : blocks) {
      int length = block.encoded().length;
      int check = check(name, stretch.end() + records.position(), length);
      records.putInt(length).putInt(check).put(block.encoded());
    }
    try (var channel = FileChannel.open(stretch.file(), WRITE)) {
      for (records.flip(); records.hasRemaining(); ) {
        channel.write(records, (long) stretch.end() + records.position());
      }
      channel.force(false);
    }
    BlockRange longer = stretch;
    for (LogBlock block : blocks) {
      longer = longer.plus(block);
    }
    return longer;
  }

  /** The blocks from one position to another, both included. */
  static List<LogBlock> read(BlockRange stretch, long from, long to) throws IOException {
    int start = stretch.offsetOf(from);
    var records = ByteBuffer.allocate(stretch.offsetOf(to + 1) - start);
    try (var channel = FileChannel.open(stretch.file(), READ)) {
      while (records.hasRemaining()) {
        if (channel.read(records, (long) start + records.position()) < 0) {
          throw new DamagedData(stretch.file() + " has been cut short");
        }
      }
    }
    byte[] name = nameBytes(stretch.file());
    var blocks = new ArrayList<LogBlock>();
    for (long position = from; position <= to; position++) {
      int offset = stretch.offsetOf(position);
      blocks.add(
          recordAt(records, offset - start, name, offset)
              .orElseThrow(() -> new DamagedData(stretch.file() + " is damaged at " + offset)));
    }
    return blocks;
  }

  /**
   * All that is sound, once it is durable.
   *
   * @param synced how far this process knows the file to be
   */
  static List<BlockRange> scan(Path file, int synced) throws IOException {
    ByteBuffer bytes;
    try (var in = Files.newInputStream(file)) {
      bytes = ByteBuffer.wrap(in.readNBytes(LARGEST_BYTES));
    }
    byte[] name = nameBytes(file);
    var found = new ArrayList<BlockRange>();
    for (int offset = 0; offset < bytes.limit(); ) {
      LogBlock block = recordAt(bytes, offset, name, offset).orElse(null);
      if (block == null) {
        offset++;
        continue;
      }
      boolean continues =
          !found.isEmpty()
              && found.getLast().end() == offset
              && found.getLast().last().equals(block.previous());
      BlockRange before =
          continues ? found.removeLast() : BlockRange.empty(file, block.previous(), offset);
      found.add(before.plus(block));
      offset += recordBytes(block);
    }
    if (!found.isEmpty() && found.getLast().end() > synced) {
      writeAgain(file, bytes, found, synced);
    }
    return found;
  }

  /**
   * After a failed sync Linux keeps the pages readable but marks them clean, and the next sync
   * succeeds without writing them. So a sync alone proves nothing of what was written earlier.
   */
  private static void writeAgain(Path file, ByteBuffer bytes, List<BlockRange> sound, int synced)
      throws IOException {
    try (var channel = FileChannel.open(file, WRITE)) {
      for (BlockRange stretch : sound) {
        int start =
            Math.clamp(synced, stretch.offsetOf(stretch.after().position() + 1), stretch.end());
        for (ByteBuffer records = bytes.slice(start, stretch.end() - start);
            records.hasRemaining(); ) {
          channel.write(records, (long) start + records.position());
        }
      }
      channel.force(false);
    }
  }

  /**
   * What follows the sound stretches of a file, if anything does. A write that a crash has torn
   * looks like a confirmed one that was damaged or cut later.
   */
  static Optional<Holder.Damage> damageAfter(Path file, List<BlockRange> sound) throws IOException {
    int end = sound.isEmpty() ? 0 : sound.getLast().end();
    long bytes = Files.size(file) - end;
    if (bytes == 0 && !sound.isEmpty()) {
      return Optional.empty();
    }
    Holder.Damage whole = wholeOf(file);
    long first = sound.isEmpty() ? whole.first() : sound.getLast().last().position() + 1;
    long more = lengthAt(file, end) + HEADER_BYTES >= bytes ? 0 : bytes / LEAST_RECORD_BYTES;
    return Optional.of(new Holder.Damage(whole.cluster(), first, first + more));
  }

  /** All that a file may have had, by its name. */
  static Holder.Damage wholeOf(Path file) {
    String[] parts = file.getFileName().toString().split("-");
    return new Holder.Damage(
        Long.parseUnsignedLong(parts[0], 16), Long.parseLong(parts[1]), Long.MAX_VALUE);
  }

  /** What a sound header says there, or else zero. */
  private static long lengthAt(Path file, int offset) throws IOException {
    try (var in = Files.newInputStream(file)) {
      in.skipNBytes(offset);
      ByteBuffer header = ByteBuffer.wrap(Arrays.copyOf(in.readNBytes(HEADER_BYTES), HEADER_BYTES));
      int length = header.getInt();
      return header.getInt() == check(nameBytes(file), offset, length) ? length : 0;
    }
  }

  private static Optional<LogBlock> recordAt(ByteBuffer bytes, int at, byte[] name, int offset) {
    int room = bytes.limit() - at - HEADER_BYTES;
    int length = room < 0 ? 0 : bytes.getInt(at);
    if (length <= 0 || length > room || bytes.getInt(at + 4) != check(name, offset, length)) {
      return Optional.empty();
    }
    int start = at + HEADER_BYTES;
    return LogBlock.ifSound(Arrays.copyOfRange(bytes.array(), start, start + length));
  }

  private static byte[] nameBytes(Path file) {
    return file.getFileName().toString().getBytes(UTF_8);
  }

  private static int check(byte[] name, int offset, int length) {
    var crc = new CRC32C();
    crc.update(name);
    crc.update(ByteBuffer.allocate(2 * Integer.BYTES).putInt(offset).putInt(length).array());
    return (int) crc.getValue();
  }
}
