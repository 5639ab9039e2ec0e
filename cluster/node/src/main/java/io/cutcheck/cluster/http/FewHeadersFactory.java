package io.cutcheck.cluster.http;

import org.eclipse.jetty.http.HttpException;
import org.eclipse.jetty.http.HttpField;
import org.eclipse.jetty.http.HttpVersion;
import org.eclipse.jetty.io.Connection;
import org.eclipse.jetty.io.EndPoint;
import org.eclipse.jetty.server.Connector;
import org.eclipse.jetty.server.HttpConfiguration;
import org.eclipse.jetty.server.HttpConnectionFactory;
import org.eclipse.jetty.server.internal.HttpConnection;

/**
 * HTTP/1.1 with a limit on the number of headers and trailers, which holds as they arrive. Jetty
 * limits only their bytes, and 8 KiB of the shortest take 30 times as much heap.
 */
final class FewHeadersFactory extends HttpConnectionFactory {
  private static final int MOST_HEADERS = 100;

  FewHeadersFactory(HttpConfiguration settings) {
    super(settings);
  }

  @Override
  public Connection newConnection(Connector connector, EndPoint endPoint) {
    var connection = new CountingConnection(getHttpConfiguration(), connector, endPoint);
    connection.setTransferEncodingChunkMaxLength(getTransferEncodingChunkMaxLength());
    return configure(connection, connector, endPoint);
  }

  private static final class CountingConnection extends HttpConnection {
    CountingConnection(HttpConfiguration settings, Connector connector, EndPoint endPoint) {
      super(settings, connector, endPoint);
    }

    @Override
    protected RequestHandler newRequestHandler() {
      return new RequestHandler() {
        private int fields;

        @Override
        public void messageBegin() {
          fields = 0;
          super.messageBegin();
        }

        @Override
        public void startRequest(String method, String target, HttpVersion version) {
          super.startRequest(method, Router.readable(method, target), version);
        }

        @Override
        public void parsedHeader(HttpField field) {
          count();
          super.parsedHeader(field);
        }

        @Override
        public void parsedTrailer(HttpField field) {
          count();
          super.parsedTrailer(field);
        }

        private void count() {
          if (++fields > MOST_HEADERS) {
            throw new HttpException.RuntimeException(
                431, "a request may have " + MOST_HEADERS + " headers");
          }
        }
      };
    }
  }
}
