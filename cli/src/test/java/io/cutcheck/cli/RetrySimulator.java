package io.cutcheck.cli;

import static io.cutcheck.cli.Simulation.fields;

import io.cutcheck.cli.Simulation.Step;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BiPredicate;

/**
 * A server of one key with few values, deletes and mismatches, and clients that retry. The truth is
 * a search of all orders of the operations.
 */
final class RetrySimulator {
  enum RetryBug {
    NONE,
    SAYS_MISMATCH_OF_A_MATCH,
    SWAPS_DESPITE_MISMATCH,
    LOSES_DELETE,
    FORGETS_IDS,
    READS_STALE,
    MISSES_A_MISMATCH
  }

  private static final int MISMATCH = -1;

  /** One request, with all its retries under that id. */
  private static final class Attempted {
    String kind;
    int id;
    int old;
    int value;
    Step call;
    int attempts;
    int refusals;
    int reply;
    Step receipt;
  }

  private final Simulation simulation;
  private final RetryBug bug;
  private final boolean saysMismatch;
  private final List<Attempted> requests = new ArrayList<>();
  private final Map<Integer, Integer> served = new HashMap<>();
  private int held;
  private int former;

  RetrySimulator(Simulation simulation, RetryBug bug) {
    this.simulation = simulation;
    this.bug = bug;
    this.saysMismatch = bug.name().contains("MISMATCH") || simulation.chance(50);
  }

  List<Truth> play() {
    for (int client = simulation.below(3); client >= 0; client--) {
      call("c" + client, 1 + simulation.below(4));
    }
    simulation.settle();
    boolean thisTime = isBroken((one, other) -> one.time < other.time);
    List<Truth> truths = new ArrayList<>();
    truths.add(Truth.of(isBroken(Step::happenedBefore), "register_in_some_schedule"));
    truths.add(Truth.of(thisTime, "timed/register_in_*", "timed/register_keeps_*"));
    truths.add(Truth.of(false, "register_log_*"));
    if (thisTime || bug == RetryBug.NONE) {
      truths.add(Truth.of(thisTime, "register_in_every_schedule"));
    }
    if (bug == RetryBug.NONE) {
      truths.add(Truth.of(false, "register_*"));
    }
    return saysMismatch ? truths : truths.stream().map(it -> it.after("only-values/")).toList();
  }

  private void call(String client, int more) {
    Attempted request = new Attempted();
    // A run in which nothing is stored and answered rightly earns a warning.
    request.kind =
        requests.isEmpty()
            ? "put"
            : simulation.oneOf(List.of("put", "cas", "cas", "get", "get", "delete"));
    request.old = request.kind.equals("cas") ? simulation.oneOf(List.of(held, held, 0, 1, 2)) : 0;
    request.value = List.of("put", "cas").contains(request.kind) ? 1 + simulation.below(2) : 0;
    start(request, client);
    if (more > 0) {
      simulation.after(4, () -> call(client, more - 1));
    }
  }

  private void start(Attempted request, String client) {
    requests.add(request);
    request.id = requests.size();
    request.call = simulation.step(client);
    attempt(request, request.call);
  }

  private void attempt(Attempted request, Step step) {
    Map<String, Object> data = fields("kind", request.kind, "op", request.id, "key", "x");
    data.putAll(request.value == 0 ? fields() : fields("value", request.value));
    data.putAll(request.kind.equals("cas") ? fields("old", request.old) : fields());
    request.attempts++;
    step.send("server", data, isLost(request, 15), at -> reply(request, at));
    if (request.attempts < 3 && requests.size() < 9) {
      simulation.after(1 + simulation.below(4), () -> retry(request));
    }
  }

  private void retry(Attempted request) {
    if (request.receipt != null) {
      return;
    } else if (simulation.chance(80)) {
      attempt(request, simulation.step(request.call.process));
      return;
    }
    Attempted again = new Attempted();
    again.kind = request.kind;
    again.old = request.old;
    again.value = request.value;
    start(again, request.call.process);
  }

  private boolean isLost(Attempted request, int percent) {
    return request.id > 1 && simulation.chance(percent);
  }

  private void reply(Attempted request, Step at) {
    String client = request.call.process;
    if (isLost(request, 15)) {
      at.send(
          client,
          fields("kind", "refused", "op", request.id),
          isLost(request, 15),
          _ -> request.refusals++);
      return;
    }
    int reply = served.containsKey(request.id) ? served.get(request.id) : serve(request);
    if (served.put(request.id, reply) != null && bug == RetryBug.FORGETS_IDS) {
      serve(request);
    }
    at.label("serve")
        .send(
            client,
            reply == MISMATCH
                ? fields("kind", "mismatch", "op", request.id)
                : fields("kind", "ok", "op", request.id, "value", reply),
            isLost(request, 25),
            receipt -> {
              request.reply = reply;
              request.receipt = request.receipt == null ? receipt : request.receipt;
            });
  }

  private int serve(Attempted request) {
    if (request.kind.equals("get")) {
      return strikes(RetryBug.READS_STALE) ? former : held;
    }
    boolean stores =
        !request.kind.equals("cas")
            || held == request.value && strikes(RetryBug.MISSES_A_MISMATCH)
            || held == request.old && !strikes(RetryBug.SAYS_MISMATCH_OF_A_MATCH);
    int reply = stores ? request.value : saysMismatch ? MISMATCH : held;
    if (stores
        ? !(request.kind.equals("delete") && strikes(RetryBug.LOSES_DELETE))
        : strikes(RetryBug.SWAPS_DESPITE_MISMATCH)) {
      former = held;
      held = request.value;
    }
    return reply;
  }

  private boolean strikes(RetryBug which) {
    return bug == which && simulation.chance(60);
  }

  private boolean isBroken(BiPredicate<Step, Step> order) {
    return !linearizes(
        requests.stream().filter(it -> it.refusals < it.attempts).toList(), 0, order);
  }

  private boolean linearizes(List<Attempted> left, int value, BiPredicate<Step, Step> order) {
    List<Step> answers = left.stream().map(it -> it.receipt).filter(it -> it != null).toList();
    return answers.isEmpty()
        || left.stream()
            .anyMatch(
                next -> {
                  boolean stores =
                      !next.kind.equals("get") && (!next.kind.equals("cas") || next.old == value);
                  int after = stores ? next.value : value;
                  return (next.receipt == null
                          ? after != value
                          : next.reply == MISMATCH
                              ? !stores
                              : next.reply == after
                                  && (stores || !saysMismatch || next.kind.equals("get")))
                      && answers.stream().noneMatch(answer -> order.test(answer, next.call))
                      && linearizes(
                          left.stream().filter(it -> !it.equals(next)).toList(), after, order);
                });
  }
}
