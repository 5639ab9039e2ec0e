package io.cutcheck.cluster.client;

import io.cutcheck.cluster.common.S3Location;
import io.cutcheck.cluster.common.UploadOrigin;
import io.cutcheck.trace.RunCopies;
import io.cutcheck.trace.RunSource;
import java.io.IOException;
import java.net.InetAddress;
import java.net.UnknownHostException;
import java.nio.file.Files;
import java.nio.file.Path;

/** Tells a cluster where this client has taken a run from. The Python client does the same. */
final class Origins {
  private static final String MACHINE = machine();

  private Origins() {}

  /** A prefix that the run's name adds to its file's makes it another run. */
  static UploadOrigin of(String run, Path logs) throws IOException {
    String file = RunSource.of(logs).name();
    Path real = Files.exists(logs) ? logs.toRealPath() : logs.toFile().getCanonicalFile().toPath();
    String folder = real.getParent() + "/";
    return run.endsWith(file)
        ? of(MACHINE, folder + run.substring(0, run.length() - file.length()) + real.getFileName())
        : UploadOrigin.hashed(MACHINE, folder + run);
  }

  static UploadOrigin of(S3Location logs) {
    return of("", logs.toString().replaceFirst("/$", ""));
  }

  private static UploadOrigin of(String sender, String path) {
    return UploadOrigin.hashed(sender, RunCopies.stemOf(path));
  }

  private static String machine() {
    try {
      return InetAddress.getLocalHost().getHostName();
    } catch (UnknownHostException unresolved) {
      return String.valueOf(unresolved.getMessage()).split(":")[0]; // It begins with the name.
    }
  }
}
