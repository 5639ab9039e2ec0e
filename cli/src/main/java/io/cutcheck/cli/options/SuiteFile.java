package io.cutcheck.cli.options;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.cutcheck.cli.UsageError;
import io.cutcheck.cluster.catalog.suite.SuiteVersion;
import io.cutcheck.cluster.client.ClusterClient;
import io.cutcheck.cluster.common.NameRule;
import io.cutcheck.cluster.common.Sha256;
import io.cutcheck.query.Suite;
import io.cutcheck.query.SuiteError;
import io.cutcheck.query.SuiteReader;
import java.io.IOException;
import java.nio.charset.CharacterCodingException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Optional;

/**
 * A suite that the command line names. It is read only once, since it may be a pipe.
 *
 * @param toml what a node is to store: the text as it was written, with its comments, unless it
 *     includes other files or the command line changes it
 */
public record SuiteFile(Suite suite, String toml) {
  private static final int LONGEST_NAME = 100;
  private static final int KEPT_CHARACTERS = 60;
  private static final int HASH_DIGITS = 12;

  /**
   * The name under which a cluster stores it: the file's own, or else what is legal of that, with a
   * hash of it all. Two files of different names never share nights, issues or mutes.
   */
  static String nameOf(Path file) {
    String stem = file.getFileName().toString().replaceFirst("\\.toml$", "");
    if (NameRule.isValid(stem)
        && stem.length() <= LONGEST_NAME
        && !stem.contains("@v")
        && !stem.contains("@draft-")) {
      return stem;
    }
    String legal = stem.replaceAll("[^A-Za-z0-9]+", "-").replaceAll("^-|-$", "");
    return (legal.isEmpty()
            ? "suite"
            : legal.substring(0, Math.min(legal.length(), KEPT_CHARACTERS)))
        + "-"
        + Sha256.of(stem.getBytes(UTF_8)).hash().substring(0, HASH_DIGITS);
  }

  /**
   * Stores the questions, and returns the name of their version. The file as written may become the
   * meaning of a free name. What the command line has altered is nobody else's idea of that file,
   * so it is always a draft.
   */
  public String store(ClusterClient cluster, Path file, boolean altered)
      throws IOException, InterruptedException {
    if (!altered) {
      return cluster.draftSuite(nameOf(file), toml);
    }
    String draft = SuiteVersion.draft(nameOf(file), toml).exactName();
    cluster.putSuite(draft, toml);
    return draft;
  }

  public static SuiteFile read(Path file, Suite.Overrides overrides) throws IOException {
    return read(file, overrides, Optional.empty());
  }

  /** A suite of one query, with the names of the file if that is not null. */
  public static Suite asking(String query, Path file, Suite.Overrides overrides)
      throws IOException {
    if (file == null) {
      if (!overrides.parameters().isEmpty() || !overrides.only().isEmpty()) {
        throw new UsageError("cutcheck: --param and --only need --suite FILE");
      }
      return InputFiles.query(query, overrides.skew());
    } else if (!overrides.only().isEmpty()) {
      throw new UsageError(
          "cutcheck: --only chooses among a suite's questions, and none of them is asked here");
    }
    return read(file, overrides, Optional.of(query)).suite;
  }

  private static SuiteFile read(Path file, Suite.Overrides overrides, Optional<String> query)
      throws IOException {
    if (!Files.exists(file) || Files.isDirectory(file)) {
      throw new UsageError(file + ": no such suite file");
    }
    try {
      String text = Files.readString(file);
      SuiteReader reader = new SuiteReader(overrides);
      Suite suite =
          query.isPresent() ? reader.asking(query.get(), text, file) : reader.read(text, file);
      return new SuiteFile(suite, reader.isSelfContained() ? text : suite.toToml());
    } catch (SuiteError e) {
      throw new UsageError(file + ": " + e.getMessage());
    } catch (CharacterCodingException e) {
      throw new UsageError(file + ": not UTF-8 text");
    }
  }
}
