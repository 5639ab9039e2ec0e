package io.cutcheck.trace.files;

import java.io.BufferedOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.util.Collection;
import java.util.List;
import org.apache.commons.compress.archivers.tar.TarArchiveEntry;
import org.apache.commons.compress.archivers.tar.TarArchiveOutputStream;
import org.apache.commons.compress.archivers.tar.TarConstants;

/** Packs an archive's files in order of path, with no times or owners. */
public final class TarWriter {
  private static final int BLOCK = 512;

  private TarWriter() {}

  /** These files take at least so many in a tar. */
  public static long bytes(Collection<Archive.Entry> files) {
    return BLOCK * files.stream().mapToLong(file -> 1 + Math.ceilDiv(file.size(), BLOCK)).sum();
  }

  public static void write(Archive archive, Runnable progressHook, OutputStream out)
      throws IOException {
    List<Archive.Entry> entries = archive.packed(progressHook);
    // A folder whose logs all lie one level down is malformed, and must stay so as a tar.
    boolean nested = entries.stream().anyMatch(entry -> !entry.folder().isEmpty());
    String top = nested && archive.tar() == null ? "run/" : "";
    var buffered = new BufferedOutputStream(out, 1 << 16);
    TarArchiveOutputStream tar = open(buffered);
    add(top, entries, tar);
    tar.finish();
    buffered.flush();
  }

  public static TarArchiveOutputStream open(OutputStream out) {
    var tar = new TarArchiveOutputStream(out, "UTF-8");
    tar.setLongFileMode(TarArchiveOutputStream.LONGFILE_POSIX);
    tar.setBigNumberMode(TarArchiveOutputStream.BIGNUMBER_POSIX);
    return tar;
  }

  public static void add(String top, List<Archive.Entry> entries, TarArchiveOutputStream tar)
      throws IOException {
    for (Archive.Entry entry : entries) {
      byte type = entry.content() == null ? TarConstants.LF_FIFO : TarConstants.LF_NORMAL;
      var header = new TarArchiveEntry(top + entry.path(), type, true);
      header.setSize(entry.size());
      header.setModTime(0);
      tar.putArchiveEntry(header);
      if (entry.content() != null) {
        try (InputStream in = entry.content().open()) {
          in.transferTo(tar);
        }
      }
      tar.closeArchiveEntry();
    }
  }
}
