package io.cutcheck.importer;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.SortedMap;

/**
 * What an importer made: one run or several.
 *
 * @param notes what was skipped or assumed
 * @param warnings where the runs may differ from what happened, so that a verdict could mislead.
 *     Each is stored with its run
 */
public record ImportResult(List<ImportedRun> runs, List<String> notes, List<String> warnings) {
  /** A valid run, as the text of each log by its file name. The name suits a folder. */
  public record ImportedRun(String name, SortedMap<String, String> logs, int events) {
    /** Leaves no log if it fails, since some of them would pass for the whole run. */
    public void writeTo(Path folder) throws IOException {
      Files.createDirectories(folder);
      List<Path> created = new ArrayList<>();
      try {
        // Until the last is written, an empty log has no "end", and the run is not sealed.
        for (String file : logs.keySet()) {
          created.add(Files.createFile(folder.resolve(file)));
        }
        for (Path file : created) {
          SavedExports.sync(Files.writeString(file, logs.get(file.getFileName().toString())));
        }
        SavedExports.sync(folder);
      } catch (IOException | OutOfMemoryError e) {
        for (Path file : created) {
          Files.deleteIfExists(file);
        }
        throw e;
      }
    }
  }
}
