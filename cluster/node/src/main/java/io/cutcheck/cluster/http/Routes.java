package io.cutcheck.cluster.http;

import io.cutcheck.cluster.common.Unavailable;
import io.cutcheck.cluster.security.Role;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;

/** The table of HTTP routes. It is filled before the server starts. */
public final class Routes {
  /** Answers a call. Any {@link IOException} becomes 503, since trying again may help. */
  public interface Handler {
    void handle(HttpCall call) throws IOException, InterruptedException;
  }

  /**
   * @param pattern a path, in which {@code {key}} stands for one segment
   * @param role what the caller's token must allow, where the cluster has tokens; null for none
   * @param writes whether it is a client's call that may change something
   */
  public record Route(String method, String pattern, Role role, boolean writes, Handler handler) {
    boolean uploads() {
      return "PUT".equals(method) && UploadRoutes.PATTERN.equals(pattern)
          || "POST".equals(method) && "/v1/batches/{batch}/runs".equals(pattern);
    }

    boolean isForClients() {
      return pattern.startsWith("/v1/");
    }
  }

  /** Refuses a call, or passes it on. */
  public interface Filter {
    void handle(Route route, HttpCall call, Handler next) throws IOException, InterruptedException;
  }

  private static final int LISTING_WAIT_SECONDS = 5;

  private final Semaphore listings = new Semaphore(16, true);
  private final Semaphore walks = new Semaphore(8, true);
  private final Semaphore dumps = new Semaphore(4, true);
  private final List<Route> routes = new ArrayList<>();
  private Handler peerGuard = _ -> {};
  private Optional<NamedTokens> namedTokens = Optional.empty();

  /** Lets these tokens in, besides those of the credentials. */
  void admit(NamedTokens tokens) {
    namedTokens = Optional.of(tokens);
  }

  Optional<NamedTokens> namedTokens() {
    return namedTokens;
  }

  /** The guard sees every call between nodes first, and may refuse it. */
  public void guardPeers(Handler guard) {
    peerGuard = guard;
  }

  /** A GET that needs no token. */
  public void open(String pattern, Handler handler) {
    add("GET", pattern, null, handler);
  }

  public void get(String pattern, Handler handler) {
    add("GET", pattern, Role.READ, handler);
  }

  /** A GET whose answer may name a whole night's runs. Only a few are made at once. */
  public void listing(String pattern, Handler handler) {
    fewAtOnce(listings, pattern, handler);
  }

  /** A quick GET that holds all of a run's records. It does not wait behind listings. */
  public void walk(String pattern, Handler handler) {
    fewAtOnce(walks, pattern, handler);
  }

  /** A GET that is made while it is sent, so that a slow client keeps its place. */
  public void dump(String pattern, Handler handler) {
    fewAtOnce(dumps, pattern, handler);
  }

  /** A place is for making the answer. It is free again before the client has taken that. */
  private void fewAtOnce(Semaphore places, String pattern, Handler handler) {
    get(
        pattern,
        call -> {
          if (!places.tryAcquire(LISTING_WAIT_SECONDS, TimeUnit.SECONDS)) {
            throw new Unavailable("this node is making too many listings");
          }
          var held = new AtomicBoolean(true);
          Runnable release = () -> places.release(held.getAndSet(false) ? 1 : 0);
          call.whenReplyIsMade(release);
          try {
            handler.handle(call);
          } finally {
            release.run();
          }
        });
  }

  /** A POST that changes nothing. It is one only because it has a body. */
  public void readWithBody(String pattern, Handler handler) {
    routes.add(new Route("POST", pattern, Role.READ, false, handler));
  }

  public void put(String pattern, Handler handler) {
    add("PUT", pattern, Role.WRITE, handler);
  }

  public void delete(String pattern, Handler handler) {
    add("DELETE", pattern, Role.WRITE, handler);
  }

  /** A call between nodes. Its pattern starts with {@code /peer/}. */
  public void peer(String method, String pattern, Handler handler) {
    add(
        method,
        pattern,
        Role.PEER,
        call -> {
          peerGuard.handle(call);
          handler.handle(call);
        });
  }

  public void add(String method, String pattern, Role role, Handler handler) {
    boolean writes = pattern.startsWith("/v1/") && !method.equals("GET");
    routes.add(new Route(method, pattern, role, writes, handler));
  }

  /** These routes as they are served: each call of a client first passes the filter. */
  public Routes behind(Filter filter) {
    var filtered = new Routes();
    filtered.namedTokens = namedTokens;
    for (Route route : routes) {
      Handler handler =
          route.isForClients()
              ? call -> filter.handle(route, call, route.handler())
              : route.handler();
      filtered.routes.add(
          new Route(route.method(), route.pattern(), route.role(), route.writes(), handler));
    }
    return filtered;
  }

  public List<Route> all() {
    return List.copyOf(routes);
  }
}
