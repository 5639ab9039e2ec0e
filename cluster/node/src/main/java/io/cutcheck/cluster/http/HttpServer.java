package io.cutcheck.cluster.http;

import io.cutcheck.cluster.coordination.CoordinationOptions;
import io.cutcheck.cluster.peer.HttpJson;
import io.micrometer.core.instrument.MeterRegistry;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.Executors;
import org.eclipse.jetty.http.HttpHeader;
import org.eclipse.jetty.server.HttpConfiguration;
import org.eclipse.jetty.server.NetworkConnectionLimit;
import org.eclipse.jetty.server.Request;
import org.eclipse.jetty.server.Response;
import org.eclipse.jetty.server.SecureRequestCustomizer;
import org.eclipse.jetty.server.Server;
import org.eclipse.jetty.server.ServerConnector;
import org.eclipse.jetty.server.handler.ErrorHandler;
import org.eclipse.jetty.util.Callback;
import org.eclipse.jetty.util.ssl.SslContextFactory;
import org.eclipse.jetty.util.thread.QueuedThreadPool;

/** Jetty, with a virtual thread for each call, so that a slow client holds up nobody else. */
public final class HttpServer implements AutoCloseable {
  private static final Duration IDLE = Duration.ofSeconds(30);
  private static final int MOST_CONNECTIONS = 16_384;
  private static final int BUFFER_BYTES = 64 << 10;

  /** Many times what one can hold. A handshake also takes time, so fewer are let in with TLS. */
  private static final int HEAP_A_STRANGER = 256 << 10;

  private static final int HEAP_A_STRANGER_WITH_TLS = 2 << 20;

  private final Server server;

  /**
   * Binds the port and starts serving.
   *
   * @param otherNames by which clients may reach a node without tokens, besides its own
   * @param readiness until this opens, only probes and peers are answered
   */
  public HttpServer(
      CoordinationOptions place,
      List<String> otherNames,
      Routes routes,
      Readiness readiness,
      MeterRegistry metrics)
      throws IOException {
    this(place, otherNames, routes, readiness, metrics, Runtime.getRuntime().maxMemory());
  }

  HttpServer(
      CoordinationOptions place,
      List<String> otherNames,
      Routes routes,
      Readiness readiness,
      MeterRegistry metrics,
      long heapBytes)
      throws IOException {
    var threads = new QueuedThreadPool(32, 4);
    threads.setName("http");
    threads.setDaemon(true);
    threads.setVirtualThreadsExecutor(Executors.newVirtualThreadPerTaskExecutor());
    server = new Server(threads);
    server.addConnector(connector(place, heapBytes));
    var limit = new NetworkConnectionLimit(MOST_CONNECTIONS, server);
    limit.setEndPointIdleTimeout(1000);
    server.addBean(limit);
    var hosts = new HostGuard(place.url().getHost(), Set.copyOf(otherNames));
    server.setHandler(
        new RequestDispatcher(routes, place.credentials(), hosts, readiness, metrics));
    server.setErrorHandler(HttpServer::refuse);
    try {
      server.start();
    } catch (Exception e) {
      close();
      throw new IOException("can't serve " + place.url() + ": " + e.getMessage(), e);
    }
  }

  private ServerConnector connector(CoordinationOptions place, long heapBytes) {
    var settings = new HttpConfiguration();
    settings.setSendServerVersion(false);
    settings.setUriCompliance(Router.PATHS);
    settings.setInputBufferSize(BUFFER_BYTES);
    // Jetty would keep a table of about 100 KB for each connection that has made two requests.
    settings.setHeaderCacheSize(0);
    var http = new FewHeadersFactory(settings);
    ServerConnector connector;
    if (place.credentials().isPresent()) {
      var tls = new SslContextFactory.Server();
      tls.setSslContext(place.credentials().get().tls());
      // All nodes show one certificate, which need not name this host.
      settings.addCustomizer(new SecureRequestCustomizer(false));
      connector =
          new GuardedConnector(
              server,
              mostStrangers(heapBytes / HEAP_A_STRANGER_WITH_TLS),
              new GatheringTlsFactory(tls, http.getProtocol()),
              http);
    } else {
      connector = new GuardedConnector(server, mostStrangers(heapBytes / HEAP_A_STRANGER), http);
    }
    connector.setHost(place.listen().getHostAddress());
    connector.setPort(place.url().getPort());
    connector.setIdleTimeout(IDLE.toMillis());
    connector.setAcceptQueueSize(1024);
    return connector;
  }

  private static int mostStrangers(long fitting) {
    return Math.clamp(fitting, 64, MOST_CONNECTIONS / 4);
  }

  /** What Jetty refuses by itself, such as a malformed request. */
  private static boolean refuse(Request request, Response response, Callback callback)
      throws IOException {
    String detail = Objects.toString(request.getAttribute(ErrorHandler.ERROR_MESSAGE), "refused");
    byte[] json =
        HttpJson.MAPPER.writeValueAsBytes(new HttpProblem(response.getStatus(), detail).json());
    response.getHeaders().put(HttpHeader.CONTENT_TYPE, HttpProblem.MEDIA_TYPE);
    response.write(true, ByteBuffer.wrap(json), callback);
    return true;
  }

  @Override
  public void close() throws IOException {
    try {
      server.stop();
    } catch (Exception e) {
      throw new IOException("the HTTP server did not stop", e);
    }
  }
}
