package io.cutcheck.cluster.zookeeper;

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

/**
 * How servers tell each other their {@link ServerStatus}: connect, and read one JSON object. The
 * caller may then leave its address, so that a blank server learns of those that count on it.
 */
final class StatusProtocol {
  private static final Logger LOG = LoggerFactory.getLogger(StatusProtocol.class);
  private static final ObjectMapper JSON =
      new ObjectMapper().disable(DeserializationFeature.FAIL_ON_UNKNOWN_PROPERTIES);
  private static final int TIMEOUT_MILLIS = (int) Duration.ofSeconds(3).toMillis();
  private static final int MAX_BYTES = 64 << 10;
  private static final int MAX_CALLERS = ServerTuning.SILENT_CALLERS;
  private static final int MAX_ADDRESSES_LEFT = 16;
  private static final Duration ADDRESS_KEPT = Duration.ofSeconds(15);

  private final Optional<Credentials> credentials;

  /** Each with the {@link System#nanoTime} at which it was last left. */
  private final Map<ServerAddress, Long> addressesLeft = new ConcurrentHashMap<>();

  StatusProtocol(Optional<Credentials> credentials) {
    this.credentials = credentials;
  }

  /** Answers callers until the returned socket is closed. */
  ServerSocket serve(InetSocketAddress address, Supplier<Optional<ServerStatus>> status)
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
      throw new IOException(
          "the ZooKeeper server can't listen on " + address + ": " + e.getMessage(), e);
    }
    Thread.ofPlatform().name("standings").daemon().start(() -> accept(server, status));
    return server;
  }

  private void accept(ServerSocket server, Supplier<Optional<ServerStatus>> status) {
    Semaphore callers = new Semaphore(MAX_CALLERS);
    while (!server.isClosed()) {
      try {
        Socket caller = server.accept();
        callers.acquireUninterruptibly();
        Thread.startVirtualThread(
            () -> {
              answer(caller, status);
              callers.release();
            });
      } catch (IOException e) {
        LOG.debug("could not accept a caller", e);
      }
    }
  }

  private void answer(Socket caller, Supplier<Optional<ServerStatus>> status) {
    try (caller) {
      caller.setSoTimeout(TIMEOUT_MILLIS);
      caller.getOutputStream().write(JSON.writeValueAsBytes(status.get().orElse(null)));
      caller.shutdownOutput();
      byte[] left = caller.getInputStream().readNBytes(MAX_BYTES);
      if (left.length > 0) {
        ServerAddress address = JSON.readValue(left, ServerAddress.class);
        if (callers().size() < MAX_ADDRESSES_LEFT || addressesLeft.containsKey(address)) {
          addressesLeft.put(address, System.nanoTime());
        }
      }
    } catch (IOException | RuntimeException e) {
      LOG.debug("could not answer {}", caller, e);
    }
  }

  /** The servers that have lately left their addresses. */
  Set<ServerAddress> callers() {
    addressesLeft.values().removeIf(time -> System.nanoTime() - time > ADDRESS_KEPT.toNanos());
    return Set.copyOf(addressesLeft.keySet());
  }

  /** Leaves this server's address with the others of its ensemble, and waits for none of them. */
  void announce(ServerAddress self, Ensemble ensemble) {
    ensemble.addresses().stream()
        .filter(server -> !server.equals(self))
        .forEach(server -> Thread.startVirtualThread(() -> call(server, Optional.of(self))));
  }

  /** Empty if the server is down, out of reach or still reading its disk. */
  Optional<ServerStatus> ask(ServerAddress server) {
    return call(server, Optional.empty());
  }

  private Optional<ServerStatus> call(ServerAddress server, Optional<ServerAddress> toLeave) {
    try (Socket socket =
        credentials.isPresent()
            ? credentials.get().tls().getSocketFactory().createSocket()
            : new Socket()) {
      socket.setSoTimeout(TIMEOUT_MILLIS);
      socket.connect(new InetSocketAddress(server.host(), server.statusPort()), TIMEOUT_MILLIS);
      byte[] answer = socket.getInputStream().readNBytes(MAX_BYTES);
      if (toLeave.isPresent()) {
        socket.getOutputStream().write(JSON.writeValueAsBytes(toLeave.get()));
      }
      return Optional.ofNullable(JSON.readValue(answer, ServerStatus.class));
    } catch (IOException e) {
      LOG.debug("no word from {}", server, e);
      return Optional.empty();
    }
  }

  /** Asks the given servers, and every further server that the answers name. */
  EnsembleSurvey survey(
      ServerAddress self, ServerStatus own, Ensemble founders, Collection<ServerAddress> known) {
    Map<ServerAddress, ServerStatus> heard = new ConcurrentHashMap<>();
    Set<ServerAddress> asked = new HashSet<>(List.of(self));
    Set<ServerAddress> toAsk = new HashSet<>(known);
    while (true) {
      EnsembleSurvey survey = new EnsembleSurvey(self, own, heard, founders);
      toAsk.addAll(survey.concerned());
      toAsk.removeAll(asked);
      if (!asked.addAll(toAsk)) {
        return survey;
      }
      try (ExecutorService calls = Executors.newVirtualThreadPerTaskExecutor()) {
        toAsk.forEach(k -> calls.execute(() -> ask(k).ifPresent(answer -> heard.put(k, answer))));
      }
    }
  }
}
