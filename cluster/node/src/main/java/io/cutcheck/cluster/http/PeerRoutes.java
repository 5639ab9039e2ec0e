package io.cutcheck.cluster.http;

import io.cutcheck.cluster.peer.PeerEndpoint;
import io.cutcheck.cluster.peer.PeerEndpoint.Download;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.util.List;

/** The calls that nodes make to each other. They are no part of the public API. */
public final class PeerRoutes {
  private static final int BUFFER_BYTES = 128 << 10;

  private PeerRoutes() {}

  public static void add(Routes routes, List<PeerEndpoint> endpoints) {
    for (PeerEndpoint endpoint : endpoints) {
      routes.peer(endpoint.method(), endpoint.pattern(), call -> answer(endpoint, call));
    }
  }

  private static void answer(PeerEndpoint endpoint, HttpCall call)
      throws IOException, InterruptedException {
    switch (endpoint.handler().handle(call)) {
      case null -> call.replyEmpty();
      case Download download -> send(call, download);
      case byte[] bytes -> call.reply(200, "application/octet-stream", bytes);
      case Object value -> call.reply(200, value);
    }
  }

  static void send(HttpCall call, Download download) throws IOException {
    try (InputStream in = download.filter().apply(Files.newInputStream(download.file()))) {
      long bytes = Files.size(download.file());
      call.stream(
          "application/octet-stream",
          bytes,
          out -> {
            var buffer = new byte[(int) Math.min(BUFFER_BYTES, bytes + 1)];
            for (int count; (count = in.read(buffer)) > 0; ) {
              out.write(buffer, 0, count);
            }
          });
    } catch (NoSuchFileException removedMeanwhile) {
      throw HttpProblem.notFound("such file here");
    }
  }
}
