package io.cutcheck.importer.jepsen;

import io.cutcheck.importer.DoubtKind;
import io.cutcheck.importer.ImportException;
import io.cutcheck.importer.jepsen.HistoryEntry.Type;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.function.ToIntFunction;
import java.util.stream.Collectors;

/** Logs the workloads whose reads are each held against an invariant. */
record InvariantLogs(JepsenHistory history, RunFolder run) {
  /** Only the reads that no other follows count, so a set may be eventually consistent. */
  void set() throws ImportException {
    Map<String, ClientCall> lastReads = new HashMap<>();
    history.calls().stream()
        .filter(it -> it.is("read") && it.isOk())
        .forEach(it -> lastReads.put(it.keyText(), it));
    long late = 0;
    for (ClientCall add :
        history.calls().stream().filter(it -> it.is("add") && it.isOk()).toList()) {
      if (!lastReads.containsKey(add.keyText())) {
        throw add.fault("its set is never read, so nothing shows whether it is lost");
      }
      late += add.ended() > lastReads.get(add.keyText()).began() ? 1 : 0;
    }
    requireARead();
    if (late > 0) {
      history
          .doubts()
          .add(
              DoubtKind.UNJUDGED_CALLS,
              "%d adds are acknowledged only after the last read began, so their loss would not show"
                  .formatted(late));
    }
    run.declare("key", "", "value", "", "read", 0L);
    run.logCalls(
        (call, log) -> {
          if (call.is("add")) {
            RunFolder.complete(
                call, log, "key", call.keyText(), "value", EdnValues.text(call.argument()));
          } else if (call.isOk() && call.ended() >= lastReads.get(call.keyText()).began()) {
            if (call.result() != null && !(call.result() instanceof Collection<?>)) {
              throw call.fault(
                  "its value must list the elements, but is " + EdnValues.excerpt(call.result()));
            }
            log.add(
                call.ended(),
                "last read",
                null,
                "key",
                call.keyText(),
                "read",
                (long) call.ended());
            for (Object member :
                call.result() == null ? List.of() : (Collection<?>) call.result()) {
              log.add(call.ended(), "member", null, "value", EdnValues.text(member));
            }
          } else {
            RunFolder.complete(call, log);
          }
        });
  }

  /**
   * A read must have all that was acknowledged before it began, and may have all that began before
   * it ended.
   */
  void counter(Object initial) throws ImportException {
    long start = initial == null ? 0 : integer(initial, null);
    for (ClientCall call : history.calls()) {
      if (call.is("add") || call.isOk() && call.result() != null) {
        integer(call.is("add") ? call.argument() : call.result(), call);
      }
    }
    Set<String> read =
        history.calls().stream()
            .filter(it -> it.is("read") && it.isOk())
            .map(ClientCall::keyText)
            .collect(Collectors.toSet());
    if (history.calls().stream().anyMatch(it -> it.isOk() && !read.contains(it.keyText()))) {
      history
          .doubts()
          .add(
              DoubtKind.UNJUDGED_CALLS,
              "a counter has no read that is ok, so its adds are not judged");
    }
    RunningSums sureRises = sums(it -> it.isOk() && (Long) it.argument() > 0, ClientCall::ended);
    RunningSums sureFalls = sums(it -> it.isOk() && (Long) it.argument() < 0, ClientCall::ended);
    RunningSums rises =
        sums(it -> it.outcome() != Type.FAIL && (Long) it.argument() > 0, ClientCall::began);
    RunningSums falls =
        sums(it -> it.outcome() != Type.FAIL && (Long) it.argument() < 0, ClientCall::began);
    run.declare("key", "", "value", 0L, "least", 0L, "most", 0L);
    run.logCalls(
        (call, log) -> {
          String key = call.keyText();
          if (call.is("add") || !call.isOk()) {
            RunFolder.complete(
                call, log, "key", key, "value", call.is("add") ? call.argument() : 0L);
          } else {
            long least = start + sureRises.upTo(key, call.began()) + falls.upTo(key, call.ended());
            long most = start + rises.upTo(key, call.ended()) + sureFalls.upTo(key, call.began());
            RunFolder.complete(
                call,
                log,
                "key",
                key,
                "value",
                call.result() == null ? 0L : call.result(),
                "least",
                least,
                "most",
                most);
          }
        });
  }

  private record RunningSums(Map<String, NavigableMap<Integer, Long>> byKey) {
    long upTo(String key, int time) {
      Map.Entry<Integer, Long> last =
          byKey.containsKey(key) ? byKey.get(key).floorEntry(time) : null;
      return last == null ? 0 : last.getValue();
    }
  }

  private RunningSums sums(Predicate<ClientCall> counts, ToIntFunction<ClientCall> time) {
    Map<String, NavigableMap<Integer, Long>> byKey = new HashMap<>();
    history.calls().stream()
        .filter(it -> it.is("add") && counts.test(it))
        .forEach(
            it ->
                byKey
                    .computeIfAbsent(it.keyText(), _ -> new TreeMap<>())
                    .merge(time.applyAsInt(it), (Long) it.argument(), Long::sum));
    for (NavigableMap<Integer, Long> amounts : byKey.values()) {
      long[] total = {0};
      amounts.replaceAll((_, amount) -> total[0] += amount);
    }
    return new RunningSums(byKey);
  }

  /** The limit keeps every sum within 64 bits. */
  private long integer(Object value, ClientCall call) throws ImportException {
    long limit = Long.MAX_VALUE / (2 + history.calls().size());
    if (value instanceof Long number && number <= limit && number >= -limit) {
      return number;
    }
    String fault = "%s is no integer from -%d to %2$d".formatted(EdnValues.excerpt(value), limit);
    throw call == null ? new ImportException("--initial " + fault) : call.fault(fault);
  }

  private ClientCall requireARead() throws ImportException {
    return history.calls().stream()
        .filter(it -> it.is("read") && it.isOk())
        .findFirst()
        .orElseThrow(() -> new ImportException("no read is ok, so there is nothing to judge"));
  }

  /** Returns the suite with this bank's parameters. */
  String bank(Object initial, String suite) throws ImportException {
    Map<String, Object> first = balancesOf(requireARead());
    long total =
        initial != null
            ? integer(initial, null)
            : first.values().stream().mapToLong(it -> it == null ? 0 : (Long) it).sum();
    if (initial == null) {
      history
          .doubts()
          .add(
              DoubtKind.GUESSED_VALUE,
              "the total is taken to be that of the first read, %d; state it with --initial"
                  .formatted(total));
    }
    Map<String, Object> accounts = new TreeMap<>();
    for (ClientCall call : history.calls()) {
      if (call.key() != null) {
        throw call.fault("it has a key, but a history has one bank");
      }
      balancesOf(call).keySet().forEach(account -> accounts.put(account, null));
    }
    run.declare("balance", Map.of());
    run.logCalls(
        (call, log) -> {
          if (call.is("read") && call.isOk()) {
            Map<String, Object> patch = new TreeMap<>(accounts);
            patch.putAll(balancesOf(call));
            RunFolder.complete(call, log, "balance", patch);
          } else {
            log.add(
                call.ended(),
                call.label(),
                call.is("read") ? null : EdnValues.excerpt(call.argument()));
          }
        });
    return suite
        .replace("$TOTAL", Long.toString(total))
        .replace("$ACCOUNTS", Integer.toString(accounts.size()));
  }

  private Map<String, Object> balancesOf(ClientCall call) throws ImportException {
    Map<String, Object> balances = new TreeMap<>();
    if (call.is("read") && call.result() != null) {
      if (!(call.result() instanceof Map<?, ?> read)) {
        throw call.fault(
            "its value must map accounts to balances, but is " + EdnValues.excerpt(call.result()));
      }
      for (Map.Entry<?, ?> account : read.entrySet()) {
        balances.put(
            EdnValues.word(account.getKey()),
            account.getValue() == null ? null : integer(account.getValue(), call));
      }
    }
    return balances;
  }

  void uniqueIds() throws ImportException {
    run.declare("key", "", "value", "");
    run.logCalls(
        (call, log) ->
            RunFolder.complete(
                call, log, "key", call.keyText(), "value", EdnValues.text(call.result())));
  }
}
