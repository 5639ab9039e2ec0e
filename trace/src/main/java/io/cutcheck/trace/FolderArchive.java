package io.cutcheck.trace;

import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.LinkOption;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;

/** A run's folder. Links to files are followed: they are on the user's own disk. */
record FolderArchive(List<Archive.Entry> entries) implements Archive {
  static FolderArchive open(Path folder) throws IOException, RejectedRun {
    var entries = new ArrayList<Entry>();
    list(folder, "", entries);
    return new FolderArchive(entries);
  }

  static FolderArchive inMemory(Map<String, byte[]> files) {
    var entries = new ArrayList<Entry>();
    files.forEach(
        (path, bytes) -> {
          if (Archive.matters(path)) {
            entries.add(new Entry(path, bytes.length, () -> new ByteArrayInputStream(bytes)));
          }
        });
    return new FolderArchive(entries);
  }

  private static void list(Path folder, String prefix, List<Entry> entries)
      throws IOException, RejectedRun {
    try (var children = Files.newDirectoryStream(folder)) {
      for (Path child : children) {
        String path = prefix + child.getFileName();
        if (Archive.matters(path) && Files.isRegularFile(child)) {
          entries.add(new Entry(path, Files.size(child), () -> Files.newInputStream(child)));
        } else if (Files.isDirectory(child, LinkOption.NOFOLLOW_LINKS) && Files.isReadable(child)) {
          list(child, path + "/", entries);
        } else if (Archive.matters(path)) {
          entries.add(new Entry(path, 0, null));
        }
        if (entries.size() > MOST_ENTRIES) {
          throw Archive.tooManyEntries();
        }
      }
    }
  }

  @Override
  public boolean mayHaveTopFolder() {
    return false;
  }

  @Override
  public void close() {}
}
