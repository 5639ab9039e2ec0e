package io.cutcheck.cluster.worker;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.cutcheck.cluster.catalog.CatalogCodec;
import io.cutcheck.cluster.search.SearchHost;
import java.io.IOException;
import java.net.URI;
import java.net.URLEncoder;
import java.time.Duration;
import java.util.List;

/** The host of one search, as a worker calls it. */
final class RemoteHost implements SearchHost {
  private static final Duration SILENCE = Duration.ofSeconds(15);

  private final NodeLink nodes;
  private final Passes passes;
  private volatile String host;
  private volatile URI node;

  /**
   * @param host the id of the node that hosts another's search, to which any node passes calls on.
   *     Null for this worker's own, which the node that it calls is to host
   */
  RemoteHost(NodeLink nodes, Passes passes, String host) {
    this.nodes = nodes;
    this.passes = passes;
    this.host = host;
    node = nodes.order(List.of()).getFirst();
  }

  @Override
  public Reply send(Message message) throws IOException {
    String query = host == null ? "" : "?host=" + URLEncoder.encode(host, UTF_8);
    var request =
        new NodeLink.Request(
            WorkApi.SEARCH + query,
            passes.of(message.job()).text(),
            CatalogCodec.write(message),
            SILENCE);
    try {
      Reply reply = nodes.call(node, request, in -> CatalogCodec.MAPPER.readValue(in, Reply.class));
      if (message.kind() == Kind.OPEN) {
        host = reply.host(); // A balancer may send the next call to another node.
      }
      return reply;
    } catch (IOException e) {
      if (message.kind() == Kind.OPEN) {
        host = null;
      }
      node = nodes.order(List.of()).getFirst();
      throw e;
    }
  }
}
