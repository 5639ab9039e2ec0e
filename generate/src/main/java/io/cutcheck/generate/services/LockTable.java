package io.cutcheck.generate.services;

import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;

/**
 * The locks of some servers. Each logs {@code waits}, from a client to a key, and {@code holder},
 * from a key to a client.
 */
final class LockTable {
  private static final int TIMEOUT = 10_000;

  private final TimedNetwork network;
  private final int servers;
  private final boolean waitsOnlyForYounger;
  private final Map<Integer, Request> holders = new HashMap<>();
  private final Map<Integer, List<Request>> queues = new HashMap<>();
  private final Map<String, Integer> awaited = new HashMap<>();
  private boolean hasDeadlocked;

  /**
   * @param birth the later, the younger
   */
  record Request(
      String who,
      long birth,
      int client,
      Consumer<TimedNetwork.Step> granted,
      Consumer<TimedNetwork.Step> refused) {}

  /** The servers are the first processes. */
  LockTable(TimedNetwork network, int servers, boolean waitsOnlyForYounger) {
    this.network = network;
    this.servers = servers;
    this.waitsOnlyForYounger = waitsOnlyForYounger;
  }

  int serverOf(int key) {
    return key % servers;
  }

  /** Whether the servers' own states have ever had a cycle at one moment. */
  boolean hasDeadlocked() {
    return hasDeadlocked;
  }

  void acquire(TimedNetwork.Step server, int key, Request request) {
    if (!holders.containsKey(key)) {
      grant(server, key, request);
    } else if (waitsOnlyForYounger && request.birth > holders.get(key).birth) {
      server.label("die").send(request.client, request.refused);
    } else {
      List<Request> queue = queues.computeIfAbsent(key, _ -> new ArrayList<>());
      queue.add(request);
      awaited.put(request.who, key);
      server.label("wait").put("waits", request.who, "k" + key);
      hasDeadlocked |= waitsForItself(request.who);
      network.after(
          TIMEOUT,
          () -> {
            if (queue.remove(request)) {
              network.step(
                  server.process,
                  step ->
                      stopWaiting(step.label("time out"), request)
                          .send(request.client, request.refused));
            }
          });
    }
  }

  /**
   * If only elders wait, the youngest goes next, so that the rest are still older than the holder.
   */
  void release(TimedNetwork.Step server, int key) {
    holders.remove(key);
    server.label("release").put("holder", "k" + key, null);
    List<Request> queue = queues.getOrDefault(key, List.of());
    if (!queue.isEmpty()) {
      Request next =
          waitsOnlyForYounger
              ? Collections.max(queue, Comparator.comparingLong(Request::birth))
              : queue.getFirst();
      queue.remove(next);
      grant(stopWaiting(server, next), key, next);
    }
  }

  private TimedNetwork.Step stopWaiting(TimedNetwork.Step server, Request request) {
    awaited.remove(request.who);
    return server.put("waits", request.who, null);
  }

  private void grant(TimedNetwork.Step server, int key, Request request) {
    holders.put(key, request);
    server
        .label("grant")
        .put("holder", "k" + key, request.who)
        .send(request.client, request.granted);
  }

  private boolean waitsForItself(String who) {
    String at = who;
    for (int left = awaited.size(); left > 0 && !hasDeadlocked && awaited.containsKey(at); left--) {
      at = holders.get(awaited.get(at)).who;
      if (at.equals(who)) {
        return true;
      }
    }
    return false;
  }
}
