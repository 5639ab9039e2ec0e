package io.cutcheck.importer;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;

/**
 * What an importer made: one run or several.
 *
 * @param notes what was skipped or assumed
 * @param warnings where the runs may differ from what happened, so that a verdict could mislead
 */
public record ImportResult(List<ImportedRun> runs, List<String> notes, List<String> warnings) {
  /** A valid run, as the text of each log by its file name. The name suits a folder. */
  public record ImportedRun(String name, SortedMap<String, String> logs, int events) {
    public void writeTo(Path folder) throws IOException {
      Files.createDirectories(folder);
      for (Map.Entry<String, String> log : logs.entrySet()) {
        Files.writeString(
            folder.resolve(log.getKey()), log.getValue(), StandardOpenOption.CREATE_NEW);
      }
    }
  }
}
