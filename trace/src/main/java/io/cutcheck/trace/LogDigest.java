package io.cutcheck.trace;

import static java.nio.charset.StandardCharsets.US_ASCII;

import java.io.IOException;
import java.math.BigDecimal;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.util.HexFormat;
import java.util.List;
import java.util.Optional;

/**
 * Computes the SHA-256 that identifies a run's logs: over each process's name, a zero byte and its
 * log's own SHA-256, in process order, and then the manifest's skew if it has one.
 */
final class LogDigest {
  private LogDigest() {}

  static String of(
      List<RunFiles.Log> logs, Optional<BigDecimal> skew, LogInput input, Limits limits)
      throws IOException, RejectedRun {
    MessageDigest run = sha256();
    MessageDigest content = sha256();
    byte[] chunk = new byte[1 << 17];
    long total = 0;
    for (RunFiles.Log log : logs) {
      input.start(log);
      try {
        int count;
        do {
          count = input.read(chunk, 0, chunk.length);
          content.update(chunk, 0, count);
          total += count;
          LineBuffer.checkTotal(total, limits);
        } while (count == chunk.length);
      } catch (BadLogException fault) {
        throw new RejectedRun(List.of(fault.at(log.file(), 0)));
      }
      run.update((log.process() + '\0').getBytes(US_ASCII));
      run.update(content.digest());
    }
    // No process's name starts with a zero byte.
    skew.ifPresent(bound -> run.update(("\0" + bound.toPlainString()).getBytes(US_ASCII)));
    return HexFormat.of().formatHex(run.digest());
  }

  private static MessageDigest sha256() {
    try {
      return MessageDigest.getInstance("SHA-256");
    } catch (NoSuchAlgorithmException e) {
      throw new AssertionError("every JDK has SHA-256", e);
    }
  }
}
