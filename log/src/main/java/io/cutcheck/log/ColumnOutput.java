package io.cutcheck.log;

import io.cutcheck.log.columns.ColumnReplay;
import io.cutcheck.log.columns.EventColumns;
import io.cutcheck.log.columns.LogLock;
import io.cutcheck.log.columns.TapedLog;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.file.Path;
import java.util.Map;

/** Writes a column log. */
final class ColumnOutput implements LogOutput {
  private final Path path;
  private final boolean mayExist;

  /** Keeps a file that replaces the log from getting its identity. */
  private final RandomAccessFile held;

  /** Null until the replay. */
  private TapedLog log;

  ColumnOutput(Path path, boolean mayExist) throws IOException {
    held = new RandomAccessFile(path.toFile(), "r");
    this.mayExist = mayExist;
    this.path = path;
  }

  @Override
  public long replay(LoggedState state, ReceivedIds received) throws IOException {
    ColumnReplay.Listener restorer = restorer(state, received);
    log = mayExist ? TapedLog.resume(path, restorer) : TapedLog.start(path, restorer);
    state.takeChanges();
    return log.earlierEvents();
  }

  private static ColumnReplay.Listener restorer(LoggedState state, ReceivedIds received) {
    return new ColumnReplay.Listener() {
      @Override
      public void received(String id) {
        received.add(id);
      }

      @Override
      public void set(String variable, Object value) {
        state.set(variable, value);
      }

      @Override
      public void put(String map, String key, Object value) {
        state.put(map, key, value);
      }

      @Override
      public void named(String map, boolean emptied) {
        if (emptied) {
          state.set(map, Map.of());
        } else {
          state.replay(Map.of(map, Map.of()));
        }
      }
    };
  }

  @Override
  public void writeInit(Object[] state) throws IOException {
    changeAll(state);
    log.endInit();
  }

  @Override
  public void write(LoggedEvent event) throws IOException {
    EventColumns columns = log.event();
    columns.timestamp(event.time);
    if (event.label != null) {
      columns.label(columns.text(event.label));
    }
    for (LoggedEvent.Send send : event.sends) {
      columns.send(columns.id(send.id), columns.text(send.to));
      for (int i = 0; i < send.fields.length; i += 2) {
        Object value = send.fields[i + 1];
        columns.field(columns.text((String) send.fields[i]), typeOf(value), numberOf(value));
      }
    }
    for (String id : event.receipts) {
      columns.receive(columns.id(id));
    }
    for (String id : event.duplicates) {
      columns.receiveAgain(columns.id(id));
    }
    changeAll(event.changes);
    log.endEvent();
  }

  private void changeAll(Object[] changes) {
    for (int i = 0; i < changes.length; i += 2) {
      change((String) changes[i], changes[i + 1]);
    }
  }

  private void change(String variable, Object value) {
    EventColumns columns = log.event();
    int name = columns.text(variable);
    if (!LogValues.isMap(value)) {
      columns.set(name, typeOf(value), numberOf(value));
    } else if (((Map<?, ?>) value).isEmpty()) {
      columns.declare(name);
    } else {
      ((Map<?, ?>) value).forEach((key, entry) -> patch(name, columns.key((String) key), entry));
    }
  }

  private void patch(int map, int key, Object value) {
    if (value == null) {
      log.event().remove(map, key);
    } else {
      log.event().put(map, key, typeOf(value), numberOf(value));
    }
  }

  private static int typeOf(Object value) {
    if (value instanceof Long) {
      return EventColumns.INTEGER;
    }
    return value instanceof Boolean ? EventColumns.BOOLEAN : EventColumns.STRING;
  }

  private long numberOf(Object value) {
    if (value instanceof Long) {
      return (Long) value;
    }
    if (value instanceof Boolean) {
      return (Boolean) value ? 1 : 0;
    }
    return log.event().text((String) value);
  }

  @Override
  public void takeBack() throws IOException {
    log.rewind();
  }

  @Override
  public void flush() throws IOException {
    log.flush();
  }

  @Override
  public boolean isLost() throws IOException {
    return log.isLost();
  }

  @Override
  public void spoil() throws IOException {
    if (log != null) {
      log.spoil();
    }
  }

  @Override
  public void writeEnd(long events) throws IOException {
    log.end();
  }

  @Override
  public void close() throws IOException {
    try {
      if (log != null) {
        log.close();
      }
    } finally {
      LogLock.close(path, held);
    }
  }
}
