package io.cutcheck.cluster.http;

import static javax.net.ssl.SSLEngineResult.HandshakeStatus.NOT_HANDSHAKING;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.concurrent.atomic.AtomicInteger;
import javax.net.ssl.SSLEngine;
import javax.net.ssl.SSLEngineResult;
import javax.net.ssl.SSLException;
import org.eclipse.jetty.io.ByteBufferPool;
import org.eclipse.jetty.io.EndPoint;
import org.eclipse.jetty.io.RetainableByteBuffer;
import org.eclipse.jetty.io.ssl.SslConnection;
import org.eclipse.jetty.server.Connector;
import org.eclipse.jetty.server.SslConnectionFactory;
import org.eclipse.jetty.util.BufferUtil;
import org.eclipse.jetty.util.ssl.SslContextFactory;

/**
 * TLS that passes several records to the socket at once. Jetty writes each 16 KiB by itself, as a
 * packet of its own, and the network's cost goes more by packets than by bytes.
 */
final class GatheringTlsFactory extends SslConnectionFactory {
  /** The largest that Jetty's pool keeps. Only a write of at least so much gets one. */
  private static final int BUFFER_BYTES = 64 << 10;

  GatheringTlsFactory(SslContextFactory.Server tls, String nextProtocol) {
    super(tls, nextProtocol);
  }

  @Override
  protected SslConnection newSslConnection(Connector connector, EndPoint socket, SSLEngine engine) {
    var leastBytes = new AtomicInteger();
    var buffers =
        new ByteBufferPool.Wrapper(connector.getByteBufferPool()) {
          @Override
          public RetainableByteBuffer.Mutable acquire(int size, boolean direct) {
            return super.acquire(Math.max(size, leastBytes.getAndSet(0)), direct);
          }
        };
    return new SslConnection(
        buffers, connector.getExecutor(), getSslContextFactory(), socket, engine) {
      @Override
      protected SslEndPoint newSslEndPoint() {
        return new SslEndPoint() {
          @Override
          public boolean flush(ByteBuffer... plain) throws IOException {
            leastBytes.set(BufferUtil.remaining(plain) < BUFFER_BYTES ? 0 : BUFFER_BYTES);
            return super.flush(plain);
          }
        };
      }

      @Override
      protected SSLEngineResult wrap(SSLEngine tls, ByteBuffer[] plain, ByteBuffer records)
          throws SSLException {
        SSLEngineResult last;
        do {
          last = tls.wrap(plain, records);
        } while (last.bytesConsumed() > 0
            && last.getHandshakeStatus() == NOT_HANDSHAKING
            && !BufferUtil.isEmpty(plain)
            && records.remaining() >= tls.getSession().getPacketBufferSize());
        return last;
      }
    };
  }
}
