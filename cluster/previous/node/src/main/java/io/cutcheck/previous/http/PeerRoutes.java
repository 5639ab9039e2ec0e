package io.cutcheck.previous.http;

import io.cutcheck.cluster.peer.PeerEndpoint;
import io.cutcheck.cluster.peer.PeerEndpoint.Download;
import io.cutcheck.previous.services.NodeServices;
import io.cutcheck.previous.store.RunStore;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;

/** The calls that nodes make to each other. They are no part of the public API. */
public record PeerRoutes(RunStore store, NodeServices jobs) {
  private static final int BUFFER_BYTES = 128 << 10;

  public void addTo(Routes routes) {
    store.endpoints().forEach(endpoint -> add(routes, endpoint));
    jobs.endpoints().forEach(endpoint -> add(routes, endpoint));
    routes.peer("POST", "/peer/knock", HttpCall::replyEmpty);
  }

  static void add(Routes routes, PeerEndpoint endpoint) {
    routes.peer(endpoint.method(), endpoint.pattern(), call -> answer(endpoint, call));
  }

  private static void answer(PeerEndpoint endpoint, HttpCall call)
      throws IOException, InterruptedException {
    switch (endpoint.handler().handle(call)) {
      case null -> call.replyEmpty();
      case Download download -> send(call, download);
      case Object value -> call.reply(200, value);
    }
  }

  private static void send(HttpCall call, Download download) throws IOException {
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
