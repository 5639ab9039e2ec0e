package io.cutcheck.log;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.cutcheck.log.columns.AppendedFile;
import io.cutcheck.log.columns.LogLock;
import java.io.IOException;
import java.nio.file.Path;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;

/** Appends JSON lines to a log file. */
final class JsonOutput implements LogOutput {
  private final Path path;
  private final AppendedFile file;
  private final StringBuilder text = new StringBuilder();

  /** That of the file after this writer's last line. */
  private long length;

  JsonOutput(Path path) throws IOException {
    this.path = path;
    file = new AppendedFile(path);
  }

  @Override
  public long replay(LoggedState state, ReceivedIds received) throws IOException {
    if (file.size() == 0) {
      return -1;
    }
    return LogLock.changing(
        path,
        locked -> {
          LogRecovery.Replayed replayed = LogRecovery.replay(path, locked, state, received);
          length = replayed.length;
          return replayed.events;
        });
  }

  @Override
  public void writeInit(Object[] state) throws IOException {
    append(Map.of("init", object(state)));
  }

  @Override
  public void write(LoggedEvent event) throws IOException {
    Map<String, Object> line = new LinkedHashMap<>();
    line.put("seq", event.number);
    if (event.label != null) {
      line.put("label", event.label);
    }
    putUnlessEmpty(line, "recv", event.receipts);
    putUnlessEmpty(line, "recv_again", event.duplicates);
    if (event.changes.length > 0) {
      line.put("set", object(event.changes));
    }
    if (!event.sends.isEmpty()) {
      line.put("send", event.sends.stream().map(JsonOutput::message).collect(Collectors.toList()));
    }
    line.put("ts", event.time);
    append(line);
  }

  private static void putUnlessEmpty(Map<String, Object> line, String key, List<String> ids) {
    if (!ids.isEmpty()) {
      line.put(key, ids);
    }
  }

  private static Map<String, Object> message(LoggedEvent.Send send) {
    Map<String, Object> message = new LinkedHashMap<>();
    message.put("id", send.id);
    message.put("to", send.to);
    if (send.fields.length > 0) {
      message.put("data", object(send.fields));
    }
    return message;
  }

  private static Map<Object, Object> object(Object[] namesAndValues) {
    Map<Object, Object> object = new LinkedHashMap<>();
    for (int i = 0; i < namesAndValues.length; i += 2) {
      object.put(namesAndValues[i], namesAndValues[i + 1]);
    }
    return object;
  }

  @Override
  public void takeBack() throws IOException {
    LogLock.changing(
        path,
        locked -> {
          requireOwn();
          length -= text.toString().getBytes(UTF_8).length;
          locked.setLength(length);
          return null;
        });
  }

  @Override
  public void flush() {
    // No line waits.
  }

  @Override
  public boolean isLost() throws IOException {
    return file.size() < length;
  }

  @Override
  public void spoil() throws IOException {
    byte[] line = "this log lacks an event\n".getBytes(UTF_8);
    file.append(line, line.length);
  }

  @Override
  public void writeEnd(long events) throws IOException {
    if (file.size() <= length) {
      append(Map.of("end", events));
    }
  }

  @Override
  public void close() throws IOException {
    LogLock.close(path, file);
  }

  private void append(Map<String, ?> line) throws IOException {
    text.setLength(0);
    MiniJsonWriter.write(line, text);
    byte[] bytes = text.append('\n').toString().getBytes(UTF_8);
    file.append(bytes, bytes.length);
    length += bytes.length;
    requireOwn();
  }

  private void requireOwn() throws IOException {
    if (file.size() != length) {
      throw new IllegalStateException(path + " was sealed or resumed while it was being written");
    }
  }
}
