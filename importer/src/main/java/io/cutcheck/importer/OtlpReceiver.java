package io.cutcheck.importer;

import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.URI;
import org.eclipse.jetty.http2.server.HTTP2CServerConnectionFactory;
import org.eclipse.jetty.server.HttpConfiguration;
import org.eclipse.jetty.server.HttpConnectionFactory;
import org.eclipse.jetty.server.Server;
import org.eclipse.jetty.server.ServerConnector;
import org.eclipse.jetty.server.handler.GracefulHandler;
import org.eclipse.jetty.util.component.LifeCycle;

/** A server that OpenTelemetry exporters can send to. One port takes OTLP/HTTP and OTLP/gRPC. */
public final class OtlpReceiver implements AutoCloseable {
  private static final int STOP_TIMEOUT_MILLIS = 10_000;

  private final Server server = new Server();
  private final ServerConnector connector;

  /** Starts to add whatever arrives at the address to the importer. Port 0 means any free one. */
  public OtlpReceiver(InetSocketAddress address, OtlpImporter importer) throws IOException {
    HttpConfiguration http = new HttpConfiguration();
    connector =
        new ServerConnector(
            server, new HttpConnectionFactory(http), new HTTP2CServerConnectionFactory(http));
    connector.setHost(address.getHostString());
    connector.setPort(address.getPort());
    connector.open();
    server.addConnector(connector);
    var resolved = new InetSocketAddress(address.getHostString(), address.getPort());
    server.setHandler(new GracefulHandler(new OtlpExportHandler(importer, resolved)));
    server.setStopTimeout(STOP_TIMEOUT_MILLIS);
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

  /** Finishes the exports that are under way, and stops. */
  @Override
  public void close() {
    LifeCycle.stop(server);
  }
}
