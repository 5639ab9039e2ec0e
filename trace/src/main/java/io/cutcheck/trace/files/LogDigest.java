package io.cutcheck.trace.files;

import static java.nio.charset.StandardCharsets.US_ASCII;

import io.cutcheck.trace.BadLogException;
import io.cutcheck.trace.Limits;
import io.cutcheck.trace.RejectedRun;
import io.cutcheck.trace.primitives.ArrayHasher;
import java.io.IOException;
import java.math.BigDecimal;
import java.security.MessageDigest;
import java.util.HexFormat;
import java.util.List;
import java.util.Optional;

/**
 * Computes the SHA-256 of a run's text: over each process's name, a zero byte and its log's own
 * SHA-256, in process order, and then the manifest's skew if it has one. Catalogs of 3.1 hold these
 * digests, so the definition is fixed.
 */
public final class LogDigest {
  private LogDigest() {}

  public static String of(
      List<RunFiles.Log> logs, Optional<BigDecimal> skew, LogInput input, Limits limits)
      throws IOException, RejectedRun {
    MessageDigest run = ArrayHasher.sha256();
    byte[] chunk = new byte[1 << 17];
    long total = 0;
    for (RunFiles.Log log : logs) {
      input.start(log);
      MessageDigest text = ArrayHasher.sha256();
      try {
        int count;
        do {
          count = input.read(chunk, 0, chunk.length);
          text.update(chunk, 0, count);
          total += count;
          LineBuffer.checkTotal(total, limits);
        } while (count == chunk.length);
      } catch (BadLogException fault) {
        throw new RejectedRun(List.of(fault.at(log.file(), 0)));
      }
      run.update((log.process() + '\0').getBytes(US_ASCII));
      run.update(text.digest());
    }
    // No process's name starts with a zero byte.
    skew.ifPresent(bound -> run.update(("\0" + bound.toPlainString()).getBytes(US_ASCII)));
    return HexFormat.of().formatHex(run.digest());
  }
}
