package io.cutcheck.cli;

import static io.cutcheck.cli.Simulation.fields;

import io.cutcheck.cli.Simulation.Step;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BiPredicate;

/**
 * A key-value server, which may not be logged, and its clients. The truth is a search of all orders
 * of the operations.
 */
final class RegisterSimulator {
  enum StoreBug {
    NONE,
    DROPS_PUT,
    DROPS_PUT_SILENTLY,
    REFUSES_MATCHING_SWAP,
    APPLIES_REFUSED_SWAP,
    APPLIES_REFUSED_SWAP_LATER,
    SWAPS_BLINDLY,
    READS_STALE,
    RESTARTS_EMPTY,
    LOGS_ANOTHER_KIND,
    REUSES_ID,
    APPLIES_REFUSED_REQUEST
  }

  private static final List<String> KEYS = List.of("x", "y");

  private record Request(String kind, String key, int old, int value, Step call) {}

  private record Reply(int value, Step receipt) {}

  private final Simulation simulation;
  private final StoreBug bug;
  private final List<String> kinds;
  private final List<String> keys;
  private final List<Request> requests = new ArrayList<>();
  private final Map<Request, Reply> replies = new HashMap<>();
  private final Map<String, Integer> store = new HashMap<>();
  private final Map<String, Integer> former = new HashMap<>();
  private final List<Request> refused = new ArrayList<>();
  private final List<Request> turnedDown = new ArrayList<>();
  private final boolean logsServer;
  private boolean misLogged;

  RegisterSimulator(Simulation simulation, StoreBug bug) {
    this.simulation = simulation;
    this.bug = bug;
    kinds = simulation.someOf(List.of("put", "cas", "get"));
    keys = simulation.someOf(KEYS);
    logsServer = simulation.chance(65);
  }

  List<Truth> play() {
    int clients = 1 + simulation.below(3);
    for (int client = clients - 1; client >= 0; client--) {
      call("c" + client, simulation.below(5));
    }
    for (int beats = logsServer ? 0 : simulation.below(12); beats > 0; beats--) {
      String from = "c" + simulation.below(clients);
      String to = "c" + simulation.below(clients);
      simulation.after(
          simulation.below(8), () -> simulation.step(from).send(to, fields(), false, _ -> {}));
    }
    simulation.after(
        simulation.below(12),
        () -> {
          simulation.step("server").label("restart");
          if (bug == StoreBug.RESTARTS_EMPTY) {
            store.clear();
          }
        });
    simulation.settle();
    if (misLogged) {
      return List.of(Truth.of(true, "register_log_*"));
    }
    boolean always = isBroken(Step::happenedBefore);
    List<Truth> truths = new ArrayList<>();
    // Without a skew, the clients' logs alone rightly earn a warning.
    if (logsServer || bug != StoreBug.NONE) {
      truths.add(Truth.of(always, "register_in_some_schedule"));
      truths.add(Truth.of(always, "register_keeps_*", "register_in_some_schedule"));
    }
    if (bug == StoreBug.READS_STALE) {
      truths.add(Truth.of(false, "register_keeps_*"));
    }
    truths.add(Truth.of(false, "register_log_*"));
    truths.add(Truth.of(false, "timed/register_clients_are_ordered"));
    if (!logsServer && replies.keySet().stream().anyMatch(this::isContended)) {
      truths.add(Truth.refusedBy("register_clients_are_ordered"));
    } else if (bug == StoreBug.NONE) {
      truths.add(Truth.of(false, "register_clients_are_ordered"));
    }
    boolean thisTime = isBroken((one, other) -> one.time < other.time);
    truths.add(Truth.of(thisTime, "timed/register_in_*", "timed/register_keeps_*"));
    if (thisTime || bug == StoreBug.NONE && logsServer) {
      truths.add(Truth.of(thisTime, "register_in_every_schedule"));
      if (!kinds.contains("cas") && logsServer) {
        truths.add(Truth.of(thisTime, "cookbook/linearizable"));
        truths.add(Truth.of(always, "cookbook/linearizable_by_the_clients"));
      }
    }
    return truths;
  }

  private boolean isContended(Request request) {
    return requests.stream()
        .anyMatch(
            other ->
                other.key.equals(request.key)
                    && !other.call.process.equals(request.call.process)
                    && !(other.kind.equals("get") && request.kind.equals("get")));
  }

  private void call(String client, int more) {
    // A run in which nothing is stored and answered rightly earns a warning.
    boolean first = requests.isEmpty();
    int id = requests.size() + 1;
    String kind = first ? kinds.contains("cas") ? "cas" : "put" : simulation.oneOf(kinds);
    String key = simulation.oneOf(keys);
    int old =
        first || simulation.chance(50)
            ? store.getOrDefault(key, 0)
            : id + simulation.oneOf(List.of(-1, 1, 2));
    Request request = new Request(kind, key, old, id, simulation.step(client));
    requests.add(request);
    boolean renamed = !first && strikes(StoreBug.LOGS_ANOTHER_KIND);
    int op = !first && strikes(StoreBug.REUSES_ID) ? 1 : id;
    misLogged |= op != id;
    Map<String, Object> data = fields("kind", renamed ? "other" : kind, "op", op, "key", key);
    data.putAll(kind.equals("get") ? fields() : fields("value", id));
    data.putAll(kind.equals("cas") ? fields("old", old) : fields());
    request.call.send(
        logsServer ? "server" : client,
        data,
        !first && simulation.chance(8),
        served -> {
          if (!first && !renamed && simulation.chance(20)) {
            turnDown(served, request, op);
            return;
          }
          int value = serve(request);
          served.label(request.kind.equals("get") ? "read" : "apply");
          served.send(
              client,
              fields("kind", "ok", "op", op, "value", value),
              !first && simulation.chance(8),
              receipt -> {
                replies.put(request, new Reply(value, receipt));
                misLogged |= renamed;
              });
        });
    if (more > 0) {
      simulation.after(3, () -> call(client, more - 1));
    }
  }

  /** A refusal says that the request never takes effect, and an error says nothing. */
  private void turnDown(Step served, Request request, int op) {
    String kind = simulation.oneOf(List.of("refused", "refused", "error"));
    if (kind.equals("error") ? simulation.chance(50) : bug == StoreBug.APPLIES_REFUSED_REQUEST) {
      simulation.later(() -> serve(request));
    }
    served.send(
        request.call.process,
        fields("kind", kind, "op", op),
        simulation.chance(8),
        _ -> {
          if (kind.equals("refused")) {
            turnedDown.add(request);
          }
        });
  }

  private int serve(Request request) {
    int held = store.getOrDefault(request.key, 0);
    if (request.kind.equals("get")) {
      return strikes(StoreBug.READS_STALE) ? former.getOrDefault(request.key, 0) : held;
    }
    boolean stores =
        request.kind.equals("put")
            ? !strikes(StoreBug.DROPS_PUT)
            : held == request.old
                ? !strikes(StoreBug.REFUSES_MATCHING_SWAP)
                : strikes(StoreBug.SWAPS_BLINDLY);
    if (stores ? !strikes(StoreBug.DROPS_PUT_SILENTLY) : strikes(StoreBug.APPLIES_REFUSED_SWAP)) {
      former.put(request.key, held);
      store.put(request.key, request.value);
      refused.forEach(it -> store.replace(it.key, it.old, it.value));
    } else if (bug == StoreBug.APPLIES_REFUSED_SWAP_LATER) {
      refused.add(request);
    }
    return stores ? request.value : held;
  }

  private boolean strikes(StoreBug which) {
    return bug == which && simulation.chance(40);
  }

  private boolean isBroken(BiPredicate<Step, Step> order) {
    return !KEYS.stream()
        .allMatch(
            key ->
                linearizes(
                    requests.stream()
                        .filter(it -> it.key.equals(key) && !turnedDown.contains(it))
                        .toList(),
                    0,
                    order));
  }

  private boolean linearizes(List<Request> left, int held, BiPredicate<Step, Step> order) {
    List<Step> answers =
        left.stream().filter(replies::containsKey).map(it -> replies.get(it).receipt).toList();
    return answers.isEmpty()
        || left.stream()
            .anyMatch(
                next -> {
                  boolean stores =
                      next.kind.equals("put") || next.kind.equals("cas") && next.old == held;
                  int after = stores ? next.value : held;
                  return (replies.containsKey(next) ? replies.get(next).value == after : stores)
                      && answers.stream().noneMatch(answer -> order.test(answer, next.call))
                      && linearizes(
                          left.stream().filter(it -> !it.equals(next)).toList(), after, order);
                });
  }
}
