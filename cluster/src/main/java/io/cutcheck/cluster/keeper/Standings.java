package io.cutcheck.cluster.keeper;

import com.fasterxml.jackson.databind.DeserializationFeature;
import com.fasterxml.jackson.databind.ObjectMapper;
import io.cutcheck.cluster.security.Credentials;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.time.Duration;
import java.util.Collection;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Semaphore;
import java.util.function.Supplier;
import javax.net.ssl.SSLServerSocket;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** How keepers tell each other their {@link Standing}: connect, and read one JSON object. */
final class Standings {
  private static final Logger LOG = LoggerFactory.getLogger(Standings.class);
  private static final ObjectMapper JSON =
      new ObjectMapper().disable(DeserializationFeature.FAIL_ON_UNKNOWN_PROPERTIES);
  private static final int TIMEOUT_MILLIS = (int) Duration.ofSeconds(3).toMillis();
  private static final int MAX_BYTES = 64 << 10;
  private static final int MAX_CALLERS = ServerSettings.SILENT_CALLERS;

  private final Optional<Credentials> credentials;

  Standings(Optional<Credentials> credentials) {
    this.credentials = credentials;
  }

  /** Answers callers until the returned socket is closed. */
  ServerSocket serve(InetSocketAddress address, Supplier<Optional<Standing>> standing)
      throws IOException {
    ServerSocket server =
        credentials.isPresent()
            ? credentials.get().tls().getServerSocketFactory().createServerSocket()
            : new ServerSocket();
    if (server instanceof SSLServerSocket tls) {
      tls.setNeedClientAuth(true);
    }
    try {
      server.setReuseAddress(true);
      server.bind(address, MAX_CALLERS);
    } catch (IOException e) {
      server.close();
      throw new IOException("the keeper can't listen on " + address + ": " + e.getMessage(), e);
    }
    Thread.ofPlatform().name("standings").daemon().start(() -> accept(server, standing));
    return server;
  }

  private static void accept(ServerSocket server, Supplier<Optional<Standing>> standing) {
    Semaphore callers = new Semaphore(MAX_CALLERS);
    while (!server.isClosed()) {
      try {
        Socket caller = server.accept();
        callers.acquireUninterruptibly();
        Thread.startVirtualThread(
            () -> {
              answer(caller, standing);
              callers.release();
            });
      } catch (IOException e) {
        LOG.debug("could not accept a caller", e);
      }
    }
  }

  private static void answer(Socket caller, Supplier<Optional<Standing>> standing) {
    try (caller) {
      caller.setSoTimeout(TIMEOUT_MILLIS);
      caller.getOutputStream().write(JSON.writeValueAsBytes(standing.get().orElse(null)));
    } catch (IOException | RuntimeException e) {
      LOG.debug("could not answer {}", caller, e);
    }
  }

  /** Empty if the keeper is down, out of reach or still reading its disk. */
  Optional<Standing> ask(KeeperAddress keeper) {
    try (Socket socket =
        credentials.isPresent()
            ? credentials.get().tls().getSocketFactory().createSocket()
            : new Socket()) {
      socket.setSoTimeout(TIMEOUT_MILLIS);
      socket.connect(new InetSocketAddress(keeper.host(), keeper.standingPort()), TIMEOUT_MILLIS);
      byte[] answer = socket.getInputStream().readNBytes(MAX_BYTES);
      return Optional.ofNullable(JSON.readValue(answer, Standing.class));
    } catch (IOException e) {
      LOG.debug("no word from {}", keeper, e);
      return Optional.empty();
    }
  }

  /** Asks the given keepers, and every further keeper that the answers name. */
  Comparison compare(KeeperAddress self, Standing own, Collection<KeeperAddress> known) {
    Map<KeeperAddress, Standing> heard = new ConcurrentHashMap<>();
    Set<KeeperAddress> asked = new HashSet<>(List.of(self));
    Set<KeeperAddress> toAsk = new HashSet<>(known);
    while (true) {
      Comparison comparison = new Comparison(self, own, heard);
      comparison.ensemblesInForce().forEach(ensemble -> toAsk.addAll(ensemble.addresses()));
      toAsk.removeAll(asked);
      if (!asked.addAll(toAsk)) {
        return comparison;
      }
      try (ExecutorService calls = Executors.newVirtualThreadPerTaskExecutor()) {
        toAsk.forEach(k -> calls.execute(() -> ask(k).ifPresent(answer -> heard.put(k, answer))));
      }
    }
  }
}
