package io.cutcheck.cluster.http;

import io.cutcheck.trace.Limits;
import io.cutcheck.trace.Problem;
import io.cutcheck.trace.RejectedRun;
import io.cutcheck.trace.files.TarArchive;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.util.HashSet;
import org.apache.commons.compress.archivers.tar.TarArchiveEntry;

/** Tells a tar that 1.0 may have packed of a folder, leaving out the files that it did not know. */
final class FirstReleaseTar {
  private FirstReleaseTar() {}

  static boolean isOne(Path tar) throws IOException {
    var fitting = new HashSet<Boolean>();
    try (FileChannel channel = FileChannel.open(tar)) {
      new TarArchive(channel, Limits.DEFAULT, (path, header) -> fitting.add(fits(path, header)));
      return !fitting.contains(false) && fitting.contains(true);
    } catch (RejectedRun why) {
      // The node's own limits may be wider. A damaged tar is rejected in any case.
      return !fitting.contains(false) && why.problems().getFirst().code() == Problem.Code.TOO_LARGE;
    }
  }

  private static boolean fits(String path, TarArchiveEntry header) {
    String name = path.substring(path.lastIndexOf('/') + 1);
    return (name.contains(".jsonl") || "manifest.json".equals(name))
        && header.getMode() == TarArchiveEntry.DEFAULT_FILE_MODE
        && header.getLongUserId() == 0
        && header.getLastModifiedTime().toMillis() == 0;
  }
}
