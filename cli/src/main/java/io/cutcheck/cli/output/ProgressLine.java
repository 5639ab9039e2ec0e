package io.cutcheck.cli.output;

import io.cutcheck.cli.TextFormat;
import java.io.PrintWriter;
import java.time.Duration;
import java.util.function.LongSupplier;

/** A progress bar on standard error. Off a terminal it prints nothing. Safe between threads. */
public final class ProgressLine {
  private static final int BAR_WIDTH = 12;
  private static final int LINE_WIDTH = 79;
  private static final long REDRAW_NANOS = 50_000_000;
  private static final String CLEAR_LINE = "\r\033[K";

  private final PrintWriter err;
  private final boolean enabled;
  private final int total;
  private final String noun;
  private final LongSupplier nanoTime;
  private final long startedAt;
  private final RecentRate rate;
  private int done;
  private boolean hidden;
  private long drawnAt;

  ProgressLine(PrintWriter err, int total, String noun) {
    this(err, total, noun, TerminalColors.isTerminal());
  }

  public ProgressLine(PrintWriter err, int total, String noun, boolean enabled) {
    this(err, total, noun, enabled, System::nanoTime);
  }

  ProgressLine(PrintWriter err, int total, String noun, boolean enabled, LongSupplier nanoTime) {
    this.err = err;
    this.enabled = enabled;
    this.total = total;
    this.noun = noun;
    this.nanoTime = nanoTime;
    this.startedAt = nanoTime.getAsLong();
    this.drawnAt = startedAt - REDRAW_NANOS;
    this.rate = new RecentRate(total);
  }

  public synchronized void working(String activity) {
    if (!hidden && nanoTime.getAsLong() - drawnAt >= REDRAW_NANOS) {
      draw(activity);
    }
  }

  /** Clears the bar until the next {@link #advance}, so that other text can be printed. */
  public synchronized void hide() {
    hidden = true;
    print("");
  }

  /** One more is done. The rate and the time left are shown until there is an activity. */
  public synchronized void advance() {
    done++;
    hidden = false;
    draw(rate.update(Duration.ofNanos(nanoTime.getAsLong() - startedAt), done));
  }

  private void draw(String activity) {
    if (enabled) {
      drawnAt = nanoTime.getAsLong();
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
