package io.cutcheck.cluster.s3;

import java.io.IOException;
import java.util.function.Supplier;
import software.amazon.awssdk.http.ExecutableHttpRequest;
import software.amazon.awssdk.http.HttpExecuteRequest;
import software.amazon.awssdk.http.HttpExecuteResponse;
import software.amazon.awssdk.http.SdkHttpClient;

/**
 * Replaces Apache's client after an {@link Error}, such as a full heap, has passed through it. That
 * client then shuts its pool of connections down for good.
 */
final class RenewedHttpClient implements SdkHttpClient {
  private final Supplier<SdkHttpClient> maker;
  private SdkHttpClient client;
  private boolean struck;
  private boolean closed;

  RenewedHttpClient(Supplier<SdkHttpClient> maker) {
    this.maker = maker;
    client = maker.get();
  }

  @Override
  public ExecutableHttpRequest prepareRequest(HttpExecuteRequest request) {
    SdkHttpClient used = current();
    ExecutableHttpRequest prepared = used.prepareRequest(request);
    return new ExecutableHttpRequest() {
      @Override
      public HttpExecuteResponse call() throws IOException {
        try {
          return prepared.call();
        } catch (Error e) {
          strike(used);
          throw e;
        }
      }

      @Override
      public void abort() {
        prepared.abort();
      }
    };
  }

  private synchronized void strike(SdkHttpClient used) {
    struck |= used.equals(client);
  }

  private synchronized SdkHttpClient current() {
    if (struck && !closed) {
      client.close();
      client = maker.get();
      struck = false;
    }
    return client;
  }

  @Override
  public synchronized String clientName() {
    return client.clientName();
  }

  @Override
  public synchronized void close() {
    closed = true;
    client.close();
  }
}
