package io.cutcheck.cluster.peer;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import io.cutcheck.cluster.common.FailureDomains;
import io.cutcheck.cluster.common.Placed;
import java.util.List;
import java.util.function.Function;
import java.util.stream.Stream;

/**
 * {@link FailureDomains#machinesOf}, which is worked out only once for each list of a large
 * cluster.
 */
public final class Machines {
  private static final int MANY = 32;

  /** By the list's identity. */
  private static final Cache<List<Member>, Function<Placed, String>> KNOWN =
      Caffeine.newBuilder().weakKeys().executor(Runnable::run).build();

  private Machines() {}

  /** Tells apart the machines of both lists' nodes. The second list must never change. */
  public static Function<Placed, String> of(List<Member> few, List<Member> nodes) {
    boolean remembered = nodes.size() >= MANY && few.size() < MANY && nodes.containsAll(few);
    return remembered
        ? KNOWN.get(nodes, FailureDomains::machinesOf)
        : FailureDomains.machinesOf(Stream.concat(few.stream(), nodes.stream()).toList());
  }
}
