package io.cutcheck.cli.output;

import io.cutcheck.cli.TextFormat;
import java.io.PrintWriter;

/** A progress bar on standard error. Off a terminal it prints nothing. Safe between threads. */
public final class ProgressLine {
  private static final int BAR_WIDTH = 20;
  private static final int LINE_WIDTH = 79;
  private static final long REDRAW_NANOS = 50_000_000;
  private static final String CLEAR_LINE = "\r\033[K";

  private final PrintWriter err;
  private final boolean enabled;
  private final int total;
  private final String noun;
  private int done;
  private boolean hidden;
  private long drawnAt = System.nanoTime() - REDRAW_NANOS;

  ProgressLine(PrintWriter err, int total, String noun) {
    this(err, total, noun, TerminalColors.isTerminal());
  }

  public ProgressLine(PrintWriter err, int total, String noun, boolean enabled) {
    this.err = err;
    this.enabled = enabled;
    this.total = total;
    this.noun = noun;
  }

  public synchronized void working(String activity) {
    if (!hidden && System.nanoTime() - drawnAt >= REDRAW_NANOS) {
      draw(activity);
    }
  }

  /** Clears the bar until the next {@link #advance}, so that other text can be printed. */
  public synchronized void hide() {
    hidden = true;
    print("");
  }

  /** One more is done. */
  public synchronized void advance() {
    done++;
    hidden = false;
    draw("");
  }

  private void draw(String activity) {
    if (enabled) {
      drawnAt = System.nanoTime();
      int filled = (int) Math.min(BAR_WIDTH, (long) BAR_WIDTH * done / Math.max(1, total));
      String bar = "[" + "#".repeat(filled) + "-".repeat(BAR_WIDTH - filled) + "] ";
      String line =
          bar
              + done
              + " of "
              + TextFormat.count(total, noun)
              + "  "
              + TextFormat.printable(activity);
      print(line.substring(0, Math.min(line.length(), LINE_WIDTH)));
    }
  }

  private void print(String line) {
    if (enabled) {
      err.print(CLEAR_LINE + line);
      err.flush();
    }
  }
}
