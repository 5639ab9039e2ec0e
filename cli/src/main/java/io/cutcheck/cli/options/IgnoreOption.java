package io.cutcheck.cli.options;

import io.cutcheck.cli.UsageError;
import io.cutcheck.trace.IgnoredFiles;
import io.cutcheck.trace.RunSource;
import java.nio.file.Path;
import java.util.List;
import picocli.CommandLine.Option;

/** The option that names files of a run which hold no logs. */
public final class IgnoreOption {
  @Option(
      names = "--ignore",
      paramLabel = "GLOB",
      description =
          "Files or folders in a run that hold no logs, such as '*.png'. May be repeated. A run"
              + " with a manifest needs none.")
  private List<String> globs = List.of();

  public IgnoredFiles files() {
    try {
      return new IgnoredFiles(globs);
    } catch (IllegalArgumentException e) {
      throw new UsageError("cutcheck: --ignore " + e.getMessage());
    }
  }

  public RunSource run(Path folderOrTar) {
    return InputFiles.run(folderOrTar).ignoring(files());
  }
}
