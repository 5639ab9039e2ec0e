package io.cutcheck.cluster.store.scratch;

import io.cutcheck.cluster.common.Unavailable;
import java.io.Closeable;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * A scratch file with a checksum from where its bytes entered. Its path is given only to a reader
 * whose outcome is then held against that checksum, so no caller can forget to.
 */
public abstract sealed class ScratchFile implements Closeable permits HashedFile, ReceivedUpload {
  /** Makes something of one path or several. */
  public interface PathReader<P, T, A extends Exception, B extends Exception> {
    T read(P paths) throws IOException, A, B;
  }

  /**
   * What the reader returns or throws counts only if the file is sound afterwards. If not, a result
   * that can be closed is. A file that is made from this one must be written inside the reader.
   */
  public final <T, A extends Exception, B extends Exception> T read(
      PathReader<Path, T, A, B> reader) throws IOException, A, B {
    return checked(List.of(this), unchecked(), reader);
  }

  /** As {@link #read}, for several files by their names. */
  public static <T, A extends Exception, B extends Exception> T readAll(
      Map<String, HashedFile> files, PathReader<Map<String, Path>, T, A, B> reader)
      throws IOException, A, B {
    var paths = new HashMap<String, Path>();
    files.forEach((name, file) -> paths.put(name, file.unchecked()));
    return checked(files.values(), paths, reader);
  }

  private static <P, T, A extends Exception, B extends Exception> T checked(
      Collection<? extends ScratchFile> files, P paths, PathReader<P, T, A, B> reader)
      throws IOException, A, B {
    T result;
    try {
      result = reader.read(paths);
    } catch (Exception failure) {
      requireAllSound(files);
      throw failure;
    }
    try {
      requireAllSound(files);
    } catch (IOException damaged) {
      discard(result, damaged);
      throw damaged;
    }
    return result;
  }

  private static void requireAllSound(Collection<? extends ScratchFile> files) throws IOException {
    for (ScratchFile file : files) {
      file.requireSound();
    }
  }

  private static void discard(Object result, IOException why) {
    try {
      if (result instanceof AutoCloseable open) {
        open.close();
      }
    } catch (Exception e) {
      why.addSuppressed(e);
    }
  }

  /** For linking the file, or for a receiver that checks it. */
  abstract Path unchecked() throws IOException;

  /** Whether the file still has the bytes that entered. */
  abstract boolean isSound() throws IOException;

  public final void requireSound() throws IOException {
    if (!isSound()) {
      throw damaged();
    }
  }

  static Unavailable damaged() {
    return new Unavailable("this node's disk has damaged a file on its way; send the call again");
  }
}
