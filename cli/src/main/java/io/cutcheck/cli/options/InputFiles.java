package io.cutcheck.cli.options;

import io.cutcheck.cli.UsageError;
import io.cutcheck.query.ClockSkew;
import io.cutcheck.query.QueryError;
import io.cutcheck.query.Question;
import io.cutcheck.query.Suite;
import io.cutcheck.trace.RunSource;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;

/** Opens what the command line names. Whatever is missing or misspelt is a {@link UsageError}. */
public final class InputFiles {
  private InputFiles() {}

  public static RunSource run(Path folderOrTar) {
    if (!Files.exists(folderOrTar)) {
      throw new UsageError(folderOrTar + ": no such folder or tar");
    }
    return RunSource.of(folderOrTar);
  }

  static Suite query(String text, Optional<ClockSkew> skew) {
    try {
      return new Suite(List.of(Question.adHoc(text).withSkew(skew.orElse(ClockSkew.UNSTATED))));
    } catch (QueryError e) {
      throw new UsageError("query: " + e.getMessage() + "\n" + e.span().underline(text));
    }
  }
}
