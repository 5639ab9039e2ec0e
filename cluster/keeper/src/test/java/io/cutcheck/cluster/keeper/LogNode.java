package io.cutcheck.cluster.keeper;

import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import com.sun.net.httpserver.HttpsConfigurator;
import com.sun.net.httpserver.HttpsServer;
import io.cutcheck.cluster.catalog.Catalog;
import io.cutcheck.cluster.common.BackgroundTasks;
import io.cutcheck.cluster.common.Unavailable;
import io.cutcheck.cluster.coordination.Coordination;
import io.cutcheck.cluster.coordination.CoordinationFlags;
import io.cutcheck.cluster.coordination.CoordinationOptions;
import io.cutcheck.cluster.peer.HttpJson;
import io.cutcheck.cluster.peer.HttpTransport;
import io.cutcheck.cluster.peer.PeerEndpoint;
import io.cutcheck.cluster.peer.Peers;
import io.cutcheck.cluster.simulation.SimulatedNetwork;
import java.io.IOException;
import java.io.InputStream;
import java.net.InetSocketAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.Executors;
import java.util.function.Function;
import java.util.function.UnaryOperator;

/**
 * A process with nothing but the catalog: the data folder, the port, then the usual flags. Tests
 * call it under {@code /test}.
 */
final class LogNode {
  private final Coordination coordination;
  private final CatalogService service;
  private final List<PeerEndpoint> endpoints = new ArrayList<>();

  LogNode(String[] arguments, InitialRows origin, Function<CatalogService, PeerEndpoint> further)
      throws IOException {
    Path data = Files.createDirectories(Path.of(arguments[0]));
    int port = Integer.parseInt(arguments[1]);
    CoordinationOptions options =
        CoordinationFlags.parse(Arrays.copyOfRange(arguments, 2, arguments.length))
            .resolve(data, port);
    coordination = Coordination.connect(options);
    var tasks = new BackgroundTasks();
    var peers =
        new Peers(coordination, new HttpTransport(options.credentials(), coordination), tasks);
    service =
        CatalogService.start(data, peers, coordination, tasks, Optional.empty(), origin, List::of);
    endpoints.addAll(service.endpoints());
    endpoints.add(PeerEndpoint.post("/peer/knock", _ -> null));
    addTestCalls();
    endpoints.add(further.apply(service));
    listen(options, port);
    coordination.setMember(true);
  }

  public static void main(String[] arguments) throws IOException {
    endWithParent();
    new LogNode(
        arguments,
        InitialRows.NONE,
        service -> PeerEndpoint.get("/test/all", _ -> service.catalog().read(new Ledger.All())));
  }

  static void endWithParent() {
    ProcessHandle.current()
        .parent()
        .orElseThrow()
        .onExit()
        .thenRun(() -> Runtime.getRuntime().halt(0));
  }

  private void addTestCalls() {
    Catalog catalog = service.catalog();
    endpoints.add(
        PeerEndpoint.get(
            "/test/append/{name}",
            call ->
                catalog.execute(
                    new Ledger.Append(call.name("name"), (int) call.number("ballast", 0)))));
    endpoints.add(PeerEndpoint.get("/test/init", _ -> service.init(1)));
    endpoints.add(PeerEndpoint.get("/test/last", _ -> catalog.read(new Ledger.Last())));
    endpoints.add(PeerEndpoint.get("/test/leads-zookeeper", _ -> coordination.leadsEnsemble()));
    endpoints.add(
        PeerEndpoint.get(
            "/test/status",
            _ -> {
              if (service.whyNotReady().orElse(null) instanceof String why) {
                throw new Unavailable(why);
              }
              return service.status();
            }));
    endpoints.add(
        PeerEndpoint.get(
            "/test/rebuild",
            call ->
                service.rebuild(
                    new RebuildOptions(call.number("force", 0) == 1, Optional.empty()))));
  }

  private void listen(CoordinationOptions options, int port) throws IOException {
    System.setProperty("sun.net.httpserver.nodelay", "true");
    var address = new InetSocketAddress(options.listen(), port);
    HttpServer server;
    if (options.credentials().isPresent()) {
      HttpsServer secure = HttpsServer.create(address, 1024);
      secure.setHttpsConfigurator(new HttpsConfigurator(options.credentials().get().tls()));
      server = secure;
    } else {
      server = HttpServer.create(address, 1024);
    }
    server.setExecutor(Executors.newVirtualThreadPerTaskExecutor());
    server.createContext("/", this::handle);
    server.start();
  }

  private void handle(HttpExchange exchange) throws IOException {
    try (exchange) {
      exchange
          .getResponseHeaders()
          .set(HttpTransport.FROM, HttpTransport.nameOf(coordination.self()));
      Object answer;
      int status = 200;
      try {
        answer = answer(exchange);
      } catch (IOException | InterruptedException | RuntimeException e) {
        answer = Map.of("detail", e.toString());
        status = 503;
      }
      if (answer instanceof PeerEndpoint.Download(Path file, UnaryOperator<InputStream> filter)) {
        try (InputStream in = filter.apply(Files.newInputStream(file))) {
          exchange.sendResponseHeaders(status, 0);
          in.transferTo(exchange.getResponseBody());
        }
      } else {
        byte[] json = HttpJson.MAPPER.writeValueAsBytes(answer);
        exchange.sendResponseHeaders(status, json.length);
        exchange.getResponseBody().write(json);
      }
    }
  }

  private Object answer(HttpExchange exchange) throws IOException, InterruptedException {
    byte[] body = exchange.getRequestBody().readAllBytes();
    for (PeerEndpoint endpoint : endpoints) {
      Optional<Map<String, String>> values =
          SimulatedNetwork.match(endpoint.pattern(), exchange.getRequestURI().toString());
      if (values.isPresent() && endpoint.method().equals(exchange.getRequestMethod())) {
        return endpoint.handler().handle(new SimulatedNetwork.Delivered(values.get(), body));
      }
    }
    throw new IOException("there is no such call");
  }
}
