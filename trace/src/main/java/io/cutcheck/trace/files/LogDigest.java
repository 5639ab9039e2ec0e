package io.cutcheck.trace.files;

import static java.nio.charset.StandardCharsets.US_ASCII;

import io.cutcheck.trace.BadLogException;
import io.cutcheck.trace.Limits;
import io.cutcheck.trace.RejectedRun;
import java.io.IOException;
import java.math.BigDecimal;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.Optional;

/**
 * Computes the SHA-256 that identifies a run's logs: over each process's name, a zero byte and its
 * log's own SHA-256, in process order, and then the manifest's skew if it has one. Catalogs hold
 * these digests, so the definition is fixed.
 */
public final class LogDigest {
  private LogDigest() {}

  /** Reads the logs for nothing but their digest. */
  public static String of(
      List<RunFiles.Log> logs, Optional<BigDecimal> skew, LogInput input, Limits limits)
      throws IOException, RejectedRun {
    var hashes = new ArrayList<byte[]>();
    byte[] chunk = new byte[1 << 17];
    long total = 0;
    for (RunFiles.Log log : logs) {
      input.startHashing(log);
      try {
        int count;
        do {
          count = input.read(chunk, 0, chunk.length);
          total += count;
          LineBuffer.checkTotal(total, limits);
        } while (count == chunk.length);
      } catch (BadLogException fault) {
        throw new RejectedRun(List.of(fault.at(log.file(), 0)));
      }
      hashes.add(input.hash());
    }
    return combine(logs, hashes, skew);
  }

  /**
   * @param hashes the {@link LogInput#hash} of each log
   */
  public static String combine(
      List<RunFiles.Log> logs, List<byte[]> hashes, Optional<BigDecimal> skew) {
    MessageDigest run = sha256();
    for (int i = 0; i < logs.size(); i++) {
      run.update((logs.get(i).process() + '\0').getBytes(US_ASCII));
      run.update(hashes.get(i));
    }
    // No process's name starts with a zero byte.
    skew.ifPresent(bound -> run.update(("\0" + bound.toPlainString()).getBytes(US_ASCII)));
    return HexFormat.of().formatHex(run.digest());
  }

  static MessageDigest sha256() {
    try {
      return MessageDigest.getInstance("SHA-256");
    } catch (NoSuchAlgorithmException e) {
      throw new AssertionError("every JDK has SHA-256", e);
    }
  }
}
