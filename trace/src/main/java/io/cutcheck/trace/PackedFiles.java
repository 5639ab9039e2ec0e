package io.cutcheck.trace;

import java.io.IOException;
import java.io.InputStream;
import java.util.regex.Pattern;
import org.apache.commons.compress.archivers.tar.TarArchiveInputStream;
import org.apache.commons.compress.archivers.tar.TarConstants;

/** Which files among many runs may be runs too. To ignore one would let its batch pass. */
final class PackedFiles {
  private static final Pattern SUFFIX =
      Pattern.compile("\\.(tar|tgz|tzst|txz|tbz|zip|7z|rar)(?![a-z])", Pattern.CASE_INSENSITIVE);

  private PackedFiles() {}

  static boolean isNamedLikeARun(String name) {
    return Archive.matters(name) || SUFFIX.matcher(name).find();
  }

  /** A run's tar may have any name. */
  static boolean beginsLikeATar(InputStream content) throws IOException {
    byte[] start = content.readNBytes(TarConstants.DEFAULT_RCDSIZE);
    return TarArchiveInputStream.matches(start, start.length);
  }
}
