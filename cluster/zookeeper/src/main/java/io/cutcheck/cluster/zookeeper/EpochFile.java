package io.cutcheck.cluster.zookeeper;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.nio.file.StandardCopyOption.ATOMIC_MOVE;
import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.SYNC;
import static java.nio.file.StandardOpenOption.TRUNCATE_EXISTING;

import com.fasterxml.jackson.databind.ObjectMapper;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.zip.CRC32C;

/**
 * The server's epochs and ensemble, in a file with a checksum. ZooKeeper keeps them in plain text,
 * where a flipped bit could win an election for a server that is behind.
 *
 * @param epochZxid the last zxid on disk when the current epoch began. A disk that ends before it
 *     claims an epoch whose history it lacks.
 */
record EpochFile(
    long currentEpoch, long epochZxid, long acceptedEpoch, Ensemble committed, Ensemble proposed) {
  private static final String FORMAT = "cutcheck keeper 1 ";
  private static final ObjectMapper JSON = new ObjectMapper();

  static EpochFile blank(Ensemble founders) {
    return new EpochFile(0, 0, 0, founders, founders);
  }

  EpochFile inEpoch(long epoch, long zxid) {
    return new EpochFile(epoch, zxid, Math.max(epoch, acceptedEpoch), committed, proposed);
  }

  EpochFile accepting(long epoch) {
    return new EpochFile(currentEpoch, epochZxid, epoch, committed, proposed);
  }

  EpochFile among(Ensemble nowCommitted, Ensemble nowProposed) {
    return new EpochFile(currentEpoch, epochZxid, acceptedEpoch, nowCommitted, nowProposed);
  }

  static EpochFile read(Path file) throws IOException {
    List<String> lines = Files.readAllLines(file);
    if (lines.size() != 2 || !lines.getFirst().equals(header(lines.getLast()))) {
      throw new IOException(file + " fails its checksum");
    }
    return JSON.readValue(lines.getLast(), EpochFile.class);
  }

  void write(Path file) throws IOException {
    String json = JSON.writeValueAsString(this);
    Path draft = file.resolveSibling(file.getFileName() + ".new");
    Files.write(draft, List.of(header(json), json), CREATE, TRUNCATE_EXISTING, SYNC);
    Files.move(draft, file, ATOMIC_MOVE);
    sync(file.getParent());
  }

  static void sync(Path fileOrFolder) throws IOException {
    try (FileChannel channel = FileChannel.open(fileOrFolder)) {
      channel.force(true);
    }
  }

  private static String header(String json) {
    CRC32C checksum = new CRC32C();
    checksum.update(json.getBytes(UTF_8));
    return FORMAT + Long.toHexString(checksum.getValue());
  }
}
