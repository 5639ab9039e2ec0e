package io.cutcheck.cli.output;

import io.cutcheck.cli.ExitCode;
import io.cutcheck.cli.TextFormat;
import io.cutcheck.query.Lists;
import io.cutcheck.query.SelectRequest;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.UncheckedIOException;
import java.util.List;

/** Prints the rows of {@code select}, and beside them why some may be missing. */
public final class RowPrinter {
  private static final int ROWS_BETWEEN_LOOKS = 4096;

  private final PrintWriter out;
  private final PrintWriter err;
  private final boolean json;
  private ExitCode exit = ExitCode.OK;
  private long rows;

  public RowPrinter(PrintWriter out, PrintWriter err, boolean json) {
    this.out = out;
    this.err = err;
    this.json = json;
  }

  public void row(String run, List<Object> values) {
    List<Object> cells = Lists.concat(List.of(run), values);
    out.print(
        TerminalText.of(
            json ? SelectRequest.toJson(cells) + "\n" : TableFormat.CSV.row(List.of(), cells)));
    if (++rows % ROWS_BETWEEN_LOOKS == 0 && out.checkError()) {
      throw new UncheckedIOException(new IOException("could not write all rows"));
    }
  }

  public void warn(String subject, String warning) {
    fault(subject, "warning: " + warning, ExitCode.OK);
  }

  public void fault(String subject, String message, ExitCode code) {
    err.println(TextFormat.printable(subject + ": " + message));
    exit = exit.and(code);
  }

  public ExitCode exit() {
    return exit;
  }
}
