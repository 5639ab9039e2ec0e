package io.cutcheck.cli;

import io.cutcheck.query.Suite;
import io.cutcheck.query.SuiteError;
import io.cutcheck.query.SuiteReader;
import java.io.IOException;
import java.nio.charset.CharacterCodingException;
import java.nio.file.Files;
import java.nio.file.Path;

/**
 * A suite that the command line names. It is read only once, since it may be a pipe.
 *
 * @param toml what a node is to store: the text as it was written, with its comments, unless it
 *     includes other files or the command line changes it
 */
record SuiteFile(Suite suite, String toml) {
  static SuiteFile read(Path file, Suite.Overrides overrides) throws IOException {
    if (!Files.exists(file) || Files.isDirectory(file)) {
      throw new UsageError(file + ": no such suite file");
    }
    try {
      String text = Files.readString(file);
      SuiteReader reader = new SuiteReader(overrides);
      Suite suite = reader.read(text, file);
      return new SuiteFile(suite, reader.isSelfContained() ? text : suite.toToml());
    } catch (SuiteError e) {
      throw new UsageError(file + ": " + e.getMessage());
    } catch (CharacterCodingException e) {
      throw new UsageError(file + ": not UTF-8 text");
    }
  }
}
