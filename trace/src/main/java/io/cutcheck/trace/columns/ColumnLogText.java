package io.cutcheck.trace.columns;

import io.cutcheck.trace.BadLogException;
import io.cutcheck.trace.Limits;
import io.cutcheck.trace.files.LogInput;
import io.cutcheck.trace.files.RunFiles;
import io.cutcheck.trace.text.JsonOutput;
import java.io.IOException;
import java.io.InputStream;
import java.util.Arrays;
import java.util.concurrent.atomic.AtomicLong;

/**
 * The JSON log that a column log stands for, with each event on its line. A fault of the log is a
 * {@link BadLogException}.
 */
public final class ColumnLogText extends InputStream {
  private final LogInput input;
  private final BlockJson json;
  private final JsonOutput line = new JsonOutput();
  private int taken;
  private long lineNumber;

  /** Those that come before the line. */
  private long blankLines;

  private int nextEvent = 1;
  private int lastEvent;
  private boolean ended;

  /** Takes over the input. */
  public ColumnLogText(RunFiles.Log log, LogInput input, Limits limits) throws IOException {
    this.input = input;
    this.json = new BlockJson(limits, new AtomicLong());
    try {
      input.start(log);
      json.start(log, input);
    } catch (IOException | RuntimeException e) {
      input.close();
      throw e;
    }
  }

  @Override
  public int read() {
    byte[] one = new byte[1];
    return read(one, 0, 1) < 0 ? -1 : one[0] & 0xff;
  }

  @Override
  public int read(byte[] into, int from, int length) {
    int done = 0;
    while (done < length && (taken < line.length || nextLine())) {
      int count = (int) Math.min(length - done, blankLines > 0 ? blankLines : line.length - taken);
      if (blankLines > 0) {
        Arrays.fill(into, from + done, from + done + count, (byte) '\n');
        blankLines -= count;
      } else {
        System.arraycopy(line.bytes, taken, into, from + done, count);
        taken += count;
      }
      done += count;
    }
    return done == 0 && length > 0 ? -1 : done;
  }

  private boolean nextLine() {
    line.length = 0;
    taken = 0;
    while (nextEvent > lastEvent && !ended) {
      ended = !json.nextBlock();
      if (ended && (json.block.flags & BlockInput.END) != 0) {
        line.add("{\"end\":").integer(json.block.eventsBefore + json.block.events).add("}\n");
        return true;
      }
      nextEvent = 1 - (json.block.flags & BlockInput.INIT);
      lastEvent = json.block.events;
    }
    if (!ended) {
      blankLines = json.lines.lineOf(nextEvent) - lineNumber - 1;
      lineNumber += blankLines + 1;
      json.write(nextEvent++, line);
      line.add('\n');
    }
    return !ended;
  }

  @Override
  public void close() throws IOException {
    input.close();
  }
}
