package io.cutcheck.cluster.client;

import io.cutcheck.cluster.common.S3Location;
import io.cutcheck.cluster.common.UploadOrigin;
import io.cutcheck.trace.discovery.RunCopies;
import java.io.IOException;
import java.net.InetAddress;
import java.net.UnknownHostException;
import java.nio.file.Files;
import java.nio.file.Path;

/**
 * Tells a cluster where this client has taken a run from. The Python client does the same, without
 * patterns.
 */
final class Origins {
  private static final String MACHINE = machine();

  private Origins() {}

  static UploadOrigin of(Path logs) {
    Path real = realPathOf(logs);
    String folder = real.getParent() + "/";
    Path given = logs.toAbsolutePath().normalize();
    boolean isPartOfAFolder = isUnmatchedPattern(logs) && !logs.endsWith(UploadOrigin.EVERY_RUN);
    return UploadOrigin.hashed(
            MACHINE + folder,
            folder + RunCopies.stemOf(String.valueOf(real.getFileName())),
            given.toString())
        .foundBy(MACHINE + (isPartOfAFolder ? given : given.getParent() + "/"));
  }

  /** A path that can't be resolved, such as a loop of links, must still reach its batch. */
  private static Path realPathOf(Path logs) {
    try {
      return Files.exists(logs) ? logs.toRealPath() : logs.toFile().getCanonicalFile().toPath();
    } catch (IOException _) {
      return logs.toAbsolutePath().normalize();
    }
  }

  /**
   * A shell hands over a pattern as it is, if nothing matches it. Only the part of the path that is
   * missing counts, since a folder that is there may have any name.
   */
  static boolean isUnmatchedPattern(Path logs) {
    for (Path part = logs; part != null && !Files.exists(part); part = part.getParent()) {
      if (String.valueOf(part.getFileName()).matches(".*([*?\\[]|[!+@]\\().*")) {
        return true;
      }
    }
    return false;
  }

  static UploadOrigin of(S3Location logs, S3Location pattern) {
    String folder = logs.parent() + "/";
    return UploadOrigin.hashed(folder, folder + RunCopies.stemOf(logs.name()), logs.toString())
        .foundBy(UploadOrigin.EVERY_RUN.equals(pattern.name()) ? folder : pattern.toString());
  }

  private static String machine() {
    try {
      return InetAddress.getLocalHost().getHostName();
    } catch (UnknownHostException unresolved) {
      return String.valueOf(unresolved.getMessage()).split(":")[0]; // It begins with the name.
    }
  }
}
