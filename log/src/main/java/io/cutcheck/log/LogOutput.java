package io.cutcheck.log;

import java.io.Closeable;
import java.io.IOException;

/** A log's file in one of the encodings. What a call has written outlives the process. */
interface LogOutput extends Closeable {
  /**
   * Restores the state and the received ids, and removes an {@code end} so that the log can go on.
   * Returns the number of events, or -1 if nothing was ever written. It is called first.
   */
  long replay(LoggedState state, ReceivedIds received) throws IOException;

  /** Takes each name, and then its value. */
  void writeInit(Object[] state) throws IOException;

  void write(LoggedEvent event) throws IOException;

  /** Takes back the one event that has been written since the replay. */
  void takeBack() throws IOException;

  /** Makes the log's own file hold all its events. */
  void flush() throws IOException;

  /** Whether the files have less than this writer has written. */
  boolean isLost() throws IOException;

  /** Makes the log unreadable, through what is open already, since no mark can be left. */
  void spoil() throws IOException;

  /** Does nothing to a log that another has resumed, which is for that one to end. */
  void writeEnd(long events) throws IOException;
}
