package io.cutcheck.importer;

import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.URI;
import java.time.Duration;
import org.eclipse.jetty.server.HttpConfiguration;
import org.eclipse.jetty.server.Server;
import org.eclipse.jetty.server.handler.ErrorHandler;
import org.eclipse.jetty.util.component.LifeCycle;

/** A server that OpenTelemetry exporters can send to. One port takes OTLP/HTTP and OTLP/gRPC. */
public final class OtlpReceiver implements AutoCloseable {
  private static final Duration STOP_TIMEOUT = Duration.ofSeconds(10);

  private final Server server = new Server();
  private final OtlpConnector connector;
  private final OtlpImporter importer;
  private final OtlpExportHandler exports;

  /** Starts to add whatever arrives at the address to the importer. Port 0 means any free one. */
  public OtlpReceiver(InetSocketAddress address, OtlpImporter importer) throws IOException {
    this.importer = importer;
    connector = new OtlpConnector(server, new HttpConfiguration());
    connector.setHost(address.getHostString());
    connector.setPort(address.getPort());
    connector.open();
    server.addConnector(connector);
    var resolved = new InetSocketAddress(address.getHostString(), address.getPort());
    exports = new OtlpExportHandler(importer, resolved);
    server.setHandler(exports);
    var errors = new ErrorHandler();
    server.setErrorHandler(
        (request, response, done) -> {
          exports.recordIfUnseen(request);
          return errors.handle(request, response, done);
        });
    LifeCycle.start(server);
  }

  /** The value for {@code OTEL_EXPORTER_OTLP_ENDPOINT}. */
  public URI endpoint() {
    String host = connector.getHost();
    return URI.create(
        "http://"
            + (host.contains(":") ? "[" + host + "]" : host)
            + ":"
            + connector.getLocalPort());
  }

  /**
   * Gives the exports that are under way some time, cuts off the rest, and stops. It never fails,
   * since the run is yet to be written. Jetty's own graceful stop also waits for idle connections,
   * refuses exports unseen, and throws when its time is up.
   */
  @Override
  public void close() {
    try {
      if (!awaitArrivals()) {
        importer.recordLoss("an export was still arriving at the end");
      }
      LifeCycle.stop(server);
      if (!exports.awaitIdle(STOP_TIMEOUT)) {
        importer.recordLoss("an export was still under way at the end");
      }
    } catch (InterruptedException e) {
      importer.recordLoss("the wait for the last exports was interrupted");
      LifeCycle.stop(server);
      Thread.currentThread().interrupt();
    } catch (RuntimeException e) {
      importer.recordLoss("the listener did not stop cleanly: " + e);
    }
  }

  private boolean awaitArrivals() throws InterruptedException {
    long deadline = System.nanoTime() + STOP_TIMEOUT.toNanos();
    try {
      return connector.awaitQuiet(deadline)
          && exports.awaitIdle(Duration.ofNanos(deadline - System.nanoTime()));
    } catch (IOException _) {
      return false;
    }
  }
}
