package io.cutcheck.cli.submit;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.nio.file.StandardOpenOption.DELETE_ON_CLOSE;
import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.WRITE;

import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.io.Closeable;
import java.io.IOException;
import java.nio.channels.Channels;
import java.nio.channels.SeekableByteChannel;
import java.nio.file.Files;
import java.util.HashMap;
import java.util.Map;

/** Keeps reports in a temporary file until it is their turn, since a night has too many to hold. */
final class ReportSpool implements Closeable {
  private static final ObjectMapper JSON = new ObjectMapper();

  private record Extent(long offset, int length) {}

  private final Map<String, Extent> byRun = new HashMap<>();
  private SeekableByteChannel file;

  synchronized boolean has(String run) {
    return byRun.containsKey(run);
  }

  synchronized void put(String run, ObjectNode report) throws IOException {
    if (file == null) {
      file =
          Files.newByteChannel(
              Files.createTempFile("cutcheck-", ".reports"), READ, WRITE, DELETE_ON_CLOSE);
    }
    byte[] json = report.toString().getBytes(UTF_8);
    long offset = file.size();
    Channels.newOutputStream(file.position(offset)).write(json);
    byRun.put(run, new Extent(offset, json.length));
  }

  synchronized ObjectNode get(String run) throws IOException {
    Extent extent = byRun.get(run);
    return JSON.readValue(
        Channels.newInputStream(file.position(extent.offset)).readNBytes(extent.length),
        ObjectNode.class);
  }

  @Override
  public synchronized void close() throws IOException {
    if (file != null) {
      file.close();
    }
  }
}
