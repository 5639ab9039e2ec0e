package io.cutcheck.trace;

import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.LinkOption;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.regex.Pattern;
import java.util.stream.Stream;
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

  static boolean mayBeRun(Path file) {
    String name = file.getFileName().toString();
    if (isNamedLikeARun(name) && !name.startsWith(AppleDouble.PREFIX)) {
      return true;
    }
    try (InputStream content = Files.newInputStream(file)) {
      return beginsLikeATar(content);
    } catch (IOException _) {
      return true;
    }
  }

  /** At any depth. */
  static List<Path> archivesUnder(Path folder) throws IOException {
    var archives = new ArrayList<Path>();
    for (Path child : childrenOf(folder)) {
      if (Archive.matters(child.getFileName().toString())) {
        continue;
      }
      if (Files.isDirectory(child, LinkOption.NOFOLLOW_LINKS)) {
        archives.addAll(archivesUnder(child));
      } else if (Files.isRegularFile(child) && mayBeRun(child)) {
        archives.add(child);
      }
    }
    return archives;
  }

  /** In the order of their names. None for what is no readable folder. */
  static List<Path> childrenOf(Path folder) throws IOException {
    if (!Files.isDirectory(folder) || !Files.isReadable(folder)) {
      return List.of();
    }
    try (Stream<Path> children = Files.list(folder)) {
      return children.sorted().toList();
    }
  }

  /** A run's tar may have any name. */
  static boolean beginsLikeATar(InputStream content) throws IOException {
    byte[] start = content.readNBytes(TarConstants.DEFAULT_RCDSIZE);
    return TarArchiveInputStream.matches(start, start.length);
  }
}
