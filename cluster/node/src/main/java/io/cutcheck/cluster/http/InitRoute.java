package io.cutcheck.cluster.http;

import io.cutcheck.cluster.common.Clock;
import io.cutcheck.cluster.common.Unavailable;
import io.cutcheck.cluster.coordination.Coordination;
import io.cutcheck.cluster.keeper.CatalogService;
import io.cutcheck.cluster.keeper.InitRefused;
import io.cutcheck.cluster.security.Role;
import java.io.IOException;
import java.time.Duration;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;

/**
 * Founding the cluster. Whatever may yet pass is a 503, after which the client asks again.
 *
 * @param obstacle why this node is not ready
 */
public record InitRoute(
    Coordination coordination, CatalogService log, Supplier<Optional<String>> obstacle) {
  private static final Duration PATIENCE = Duration.ofSeconds(5);
  private static final Duration POLL = Duration.ofMillis(50);

  public void addTo(Routes routes) {
    // Outside /v1, which a node does not serve until it has its catalog.
    routes.add("POST", "/admin/init", Role.ADMIN, this::init);
  }

  private void init(HttpCall call) throws IOException, InterruptedException {
    if (!comesTrue(this::hasQuorum)) {
      throw new Unavailable(coordination.whyNotReady());
    }
    call.requireClient(); // There is no catalog that could give this call a position.
    long nonce = call.number("nonce", 0);
    boolean founded;
    try {
      founded = log.init(nonce == 0 ? ThreadLocalRandom.current().nextLong(1, 1L << 53) : nonce);
    } catch (InitRefused e) {
      throw new HttpProblem(409, e.getMessage());
    }
    if (!comesTrue(() -> obstacle.get().isEmpty())) {
      throw new Unavailable(obstacle.get().orElse("this node is still catching up"));
    }
    String message =
        founded
            ? "The cluster is founded, and serves."
            : "The cluster exists and serves, so nothing was changed.";
    call.reply(200, Map.of("changed", founded, "message", message));
  }

  private boolean hasQuorum() {
    coordination.allowFounding();
    return coordination.ready();
  }

  private static boolean comesTrue(BooleanSupplier condition) throws InterruptedException {
    for (long start = Clock.SYSTEM.nanoTime(); !condition.getAsBoolean(); ) {
      if (Clock.SYSTEM.hasElapsed(PATIENCE, start)) {
        return false;
      }
      Clock.SYSTEM.sleep(POLL);
    }
    return true;
  }
}
