package io.cutcheck.cluster.http;

import io.cutcheck.cluster.common.ApiHeaders;
import io.cutcheck.cluster.common.FatalErrors;
import io.cutcheck.cluster.common.NamedToken;
import io.cutcheck.cluster.common.Prefixes;
import io.cutcheck.cluster.common.Unavailable;
import io.cutcheck.cluster.http.Routes.Route;
import io.cutcheck.cluster.jobs.SuiteLoans;
import io.cutcheck.cluster.security.Credentials;
import io.cutcheck.cluster.security.Role;
import io.micrometer.core.instrument.Meter.MeterProvider;
import io.micrometer.core.instrument.MeterRegistry;
import io.micrometer.core.instrument.Timer;
import java.io.IOException;
import java.time.Duration;
import java.util.Optional;
import java.util.concurrent.Semaphore;
import org.eclipse.jetty.server.Handler;
import org.eclipse.jetty.server.Request;
import org.eclipse.jetty.server.Response;
import org.eclipse.jetty.util.Callback;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Finds a request's route, checks its token, and turns every failure into a problem document. */
final class RequestDispatcher extends Handler.Abstract {
  private static final Logger LOG = LoggerFactory.getLogger(RequestDispatcher.class);
  private static final int MOST_CLIENT_CALLS = 4096;

  /** The others are kept for uploads, and for whoever may send them. */
  private static final int MOST_READERS_CALLS = 3072;

  /** Checks may use three quarters of the heap. */
  private static final long BYTES_A_ROLE = Runtime.getRuntime().maxMemory() / 16;

  private static final Duration WAIT_FOR_CATCH_UP = Duration.ofSeconds(3);

  private final Router router;
  private final Optional<Credentials> credentials;
  private final Optional<NamedTokens> namedTokens;
  private final HostGuard hosts;
  private final Readiness readiness;
  private final MeterProvider<Timer> requests;

  /** Probes and peers are not counted, so that clients can't crowd them out. */
  private final Semaphore clientCalls = new Semaphore(MOST_CLIENT_CALLS);

  private final Semaphore readersCalls = new Semaphore(MOST_READERS_CALLS);

  private final CallerMemory readers = new CallerMemory(BYTES_A_ROLE);
  private final CallerMemory writers = new CallerMemory(BYTES_A_ROLE);
  private final CallerMemory workers = new CallerMemory(BYTES_A_ROLE);
  private final CallerMemory peers = new CallerMemory(Long.MAX_VALUE);

  RequestDispatcher(
      Routes routes,
      Optional<Credentials> credentials,
      HostGuard hosts,
      Readiness readiness,
      MeterRegistry metrics) {
    this.router = new Router(routes);
    this.credentials = credentials;
    this.namedTokens = routes.namedTokens();
    this.hosts = hosts;
    this.readiness = readiness;
    this.requests =
        Timer.builder("cutcheck.http.requests")
            .description("calls that this node has answered, by route and status")
            .withRegistry(metrics);
  }

  @Override
  public boolean handle(Request request, Response response, Callback callback) {
    long start = System.nanoTime();
    // A handler that waits is not idle. A read or write that stalls still times out.
    request.addIdleTimeoutListener(_ -> false);
    var call = new HttpCall(request, response);
    call.header(ApiHeaders.API, Integer.toString(ApiHeaders.API_VERSION));
    String pattern = "none";
    try {
      try {
        if (credentials.isEmpty()) {
          hosts.check(request);
        }
        Route route = router.route(request, call);
        pattern = route.method() + " " + route.pattern();
        serve(request, route, call);
      } catch (IOException | InterruptedException | RuntimeException | Error e) {
        FatalErrors.requireRecoverable(e);
        if (response.isCommitted()) {
          throw new IOException("the answer broke off", e);
        }
        call.fail(problem(pattern, e));
      }
      callback.succeeded();
    } catch (IOException e) {
      LOG.debug("{} was not answered", pattern, e);
      callback.failed(new Request.Handler.AbortException(e));
    }
    requests
        .withTags("route", pattern, "status", "" + response.getStatus())
        .record(Duration.ofNanos(System.nanoTime() - start));
    return true;
  }

  private void serve(Request request, Route route, HttpCall call)
      throws IOException, InterruptedException {
    if (route.role() == null) {
      // These answers are tiny, or the same bytes for everybody.
      route.handler().handle(call);
      return;
    }
    Caller caller = identify(route, call);
    caller.requireAllowed(route, call);
    call.madeBy(caller);
    Role role = caller.role();
    if (role == Role.PEER || role == Role.WORKER) {
      GuardedConnector.trust(request);
    }
    try (CallerMemory.Share share = memoryOf(role).share()) {
      call.chargeTo(share);
      if (!route.isForClients()) {
        // Nothing counts these calls, so the connection of any but a peer or a worker stays a
        // stranger's.
        route.handler().handle(call);
      } else if (role == Role.READ) {
        runForReader(request, route, call);
      } else {
        run(request, route, call);
      }
    } finally {
      call.chargeTo(null);
    }
  }

  private CallerMemory memoryOf(Role role) {
    return switch (role) {
      case READ -> readers;
      case WRITE, ADMIN -> writers;
      case WORKER -> workers;
      case PEER -> peers;
    };
  }

  /** Without credentials, the caller has whatever role the route takes. */
  private Caller identify(Route route, HttpCall call) throws Unavailable, InterruptedException {
    if (credentials.isEmpty()) {
      return new Caller("", route.role(), Prefixes.ANY);
    }
    String[] words = call.requestHeader("Authorization").orElse("").split(" +", 2);
    String token = words.length == 2 && words[0].equalsIgnoreCase("Bearer") ? words[1].strip() : "";
    if (credentials.get().roleOf(token).orElse(null) instanceof Role role) {
      return new Caller(Credentials.tokenName(role), role, Prefixes.ANY);
    }
    Optional<Caller> named =
        namedTokens.isEmpty() ? Optional.empty() : namedTokens.get().find(token);
    return named.orElseThrow(
        () ->
            new HttpProblem(
                401,
                token.startsWith(NamedToken.PREFIX)
                    ? "this token has been revoked, or is another cluster's"
                    : "send a token: Authorization: Bearer TOKEN"));
  }

  private void runForReader(Request request, Route route, HttpCall call)
      throws IOException, InterruptedException {
    if (!readersCalls.tryAcquire()) {
      throw new Unavailable("this node has too many calls open that only read");
    }
    try {
      SuiteLoans.during(() -> run(request, route, call));
    } finally {
      readersCalls.release();
    }
  }

  private void run(Request request, Route route, HttpCall call)
      throws IOException, InterruptedException {
    if (!clientCalls.tryAcquire()) {
      throw new Unavailable("this node has too many calls open");
    }
    try (var _ = GuardedConnector.trustForCall(request, call)) {
      readiness.require(WAIT_FOR_CATCH_UP);
      route.handler().handle(call);
    } finally {
      clientCalls.release();
    }
  }

  private static HttpProblem problem(String pattern, Throwable failure) {
    return switch (failure) {
      case HttpProblem problem -> problem;
      case Unavailable e -> new HttpProblem(503, e.getMessage());
      case InterruptedException _ -> new HttpProblem(503, "this node is stopping");
      case IOException _, OutOfMemoryError _ -> {
        LOG.warn("{} failed: {}", pattern, failure.toString());
        yield new HttpProblem(503, "this node can't do that now: " + failure.getMessage());
      }
      default -> {
        LOG.error("{} failed", pattern, failure);
        yield new HttpProblem(500, "an internal error; the node's log has the details");
      }
    };
  }
}
