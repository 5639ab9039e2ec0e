package io.cutcheck.cluster.client;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import io.cutcheck.cluster.common.ApiHeaders;
import io.cutcheck.cluster.common.Receipt;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.Callable;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Each client stands for one command, and all share a folder. */
class ReceiptExchangeTest {
  @TempDir private Path folder;
  private final Queue<IOException> failures = new ConcurrentLinkedQueue<>();

  /** A server that gives receipts as a node does, and notes those that it is shown. */
  private static final class Issuer implements AutoCloseable {
    private final HttpServer server;
    private final long id;
    private final AtomicLong position = new AtomicLong();
    private final List<String> shown = new ArrayList<>();
    private Runnable duringAWrite = () -> {};

    Issuer(long id) throws IOException {
      this.id = id;
      server = HttpServer.create(new InetSocketAddress("127.0.0.1", 0), 0, "/", this::answer);
      server.start();
    }

    Receipt newest() {
      return new Receipt(id, position.get(), 7);
    }

    synchronized String lastShown() {
      return shown.getLast();
    }

    private synchronized void answer(HttpExchange call) throws IOException {
      try (call) {
        shown.add(call.getRequestHeaders().getFirst(ApiHeaders.RECEIPT));
        call.getResponseHeaders().add(ApiHeaders.API, "4");
        call.getResponseHeaders().add(ApiHeaders.CLUSTER, newest().clusterId());
        if (!"GET".equals(call.getRequestMethod())) {
          duringAWrite.run();
          position.incrementAndGet();
          call.getResponseHeaders().add(ApiHeaders.RECEIPT, newest().toString());
        }
        byte[] body = "{\"position\": \"1\"}".getBytes(UTF_8);
        call.sendResponseHeaders(200, body.length);
        call.getResponseBody().write(body);
      }
    }

    @Override
    public void close() {
      server.stop(0);
    }
  }

  @Test
  void eachClusterIsShownItsOwnHighestReceiptByALaterCommand() throws Exception {
    try (var one = new Issuer(1);
        var other = new Issuer(2)) {
      write(one, 3);
      write(other, 2);

      for (Issuer issuer : List.of(one, other, one)) {
        try (var client = client(issuer)) {
          client.get("/v1/runs");
        }
        assertThat(issuer.lastShown()).isEqualTo(issuer.newest().toString());
        assertThat(store().of(issuer.newest().clusterId())).containsExactly(issuer.newest());
      }
    }
  }

  @Test
  void commandsThatRunAtOnceLeaveTheHighest() throws Exception {
    try (var issuer = new Issuer(1);
        var commands = Executors.newVirtualThreadPerTaskExecutor()) {
      Callable<Void> command = () -> write(issuer, 10);
      for (var done : commands.invokeAll(List.of(command, command, command, command))) {
        done.get();
      }

      try (var client = client(issuer)) {
        client.get("/v1/runs");
      }
      assertThat(issuer.lastShown()).isEqualTo(new Receipt(1, 40, 7).toString());
      assertThat(failures).isEmpty();
    }
  }

  @Test
  void aHigherReceiptReplacesThatOfAnotherTermOnlyOnceTheClusterHasSeenIt() throws Exception {
    var elsewhere = new Receipt(1, 5, 6);
    try (var issuer = new Issuer(1)) {
      issuer.position.set(100);
      issuer.duringAWrite = () -> store().add(elsewhere, Set.of());
      write(issuer, 1);
      assertThat(store().of(elsewhere.clusterId())).contains(elsewhere);

      issuer.duringAWrite = () -> {};
      write(issuer, 1);
      assertThat(issuer.lastShown()).contains(elsewhere.toString());
      assertThat(store().of(elsewhere.clusterId())).containsExactly(issuer.newest());
    }
  }

  @Test
  void aFolderThatCannotBeMadeIsReportedOnceAndTheCommandKeepsItsOwn() throws Exception {
    Files.createFile(folder.resolve("state"));
    try (var issuer = new Issuer(1)) {
      write(issuer, 3);

      assertThat(issuer.lastShown()).isEqualTo(new Receipt(1, 2, 7).toString());
      assertThat(failures).hasSize(1);
    }
  }

  private Void write(Issuer issuer, int times) throws Exception {
    try (var client = client(issuer)) {
      for (int n = 0; n < times; n++) {
        client.setPinned("r", true);
      }
    }
    return null;
  }

  private ClusterClient client(Issuer issuer) {
    URI url = URI.create("http://127.0.0.1:" + issuer.server.getAddress().getPort());
    return new ClusterClient(List.of(url), null, null, Duration.ofMinutes(1), store());
  }

  private ReceiptStore store() {
    return new ReceiptFolder(folder.resolve("state/receipts"), failures::add);
  }
}
