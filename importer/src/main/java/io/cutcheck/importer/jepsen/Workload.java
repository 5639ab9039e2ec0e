package io.cutcheck.importer.jepsen;

import io.cutcheck.importer.ImportException;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import java.util.Collection;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Stream;

/** What a history's clients do, with the functions that they may call. */
public enum Workload {
  CAS_REGISTER("read", "write", "cas"),
  KV("get", "put", "append", "delete"),
  MUTEX("acquire", "release"),
  QUEUE("enqueue", "dequeue", "drain"),
  SET("add", "read"),
  COUNTER("add", "read"),
  BANK("transfer", "read"),
  UNIQUE_IDS("generate"),
  LIST_APPEND("txn"),
  RW_REGISTER("txn");

  private final List<String> functions;

  Workload(String... functions) {
    this.functions = List.of(functions);
  }

  /** As the command line spells it. */
  @Override
  public String toString() {
    return name().toLowerCase(Locale.ROOT).replace('_', '-');
  }

  public static Workload named(String word) throws ImportException {
    return Stream.of(values())
        .filter(it -> it.toString().equals(word))
        .findFirst()
        .orElseThrow(() -> new ImportException("--workload is one of " + List.of(values())));
  }

  boolean isTransactional() {
    return this == LIST_APPEND || this == RW_REGISTER;
  }

  /** The one that has all the history's functions, and values like its own. */
  static Workload of(List<ClientCall> calls) throws ImportException {
    Set<String> functions = new TreeSet<>();
    calls.forEach(call -> functions.add(call.function()));
    boolean areTransactions = areTransactions(calls);
    List<Workload> fitting =
        Stream.of(values())
            .filter(
                it ->
                    (areTransactions ? it.isTransactional() : it.functions.containsAll(functions))
                        && it.suits(calls))
            .toList();
    if (fitting.size() != 1) {
      throw new ImportException(
          fitting.isEmpty()
              ? "no workload has the functions %s with such values; the workloads are %s"
                  .formatted(functions, List.of(values()))
              : "its workload could be any of %s; name it with --workload".formatted(fitting));
    }
    return fitting.getFirst();
  }

  /** Lists of reads and writes are transactions, whatever their functions are called. */
  static boolean areTransactions(List<ClientCall> calls) {
    return Stream.of("r", "w", "append").anyMatch(word -> hasStep(calls, word));
  }

  private boolean suits(List<ClientCall> calls) {
    Stream<Object> found =
        calls.stream().filter(it -> it.is("read")).map(ClientCall::result).filter(it -> it != null);
    return switch (this) {
      case SET -> found.allMatch(Collection.class::isInstance);
      case COUNTER -> found.allMatch(Number.class::isInstance);
      case BANK -> found.allMatch(Map.class::isInstance);
      case LIST_APPEND -> !hasStep(calls, "w");
      case RW_REGISTER -> !hasStep(calls, "append");
      default -> true;
    };
  }

  private static boolean hasStep(List<ClientCall> calls, String word) {
    for (ClientCall call : calls) {
      Object value = call.argument() == null ? call.result() : call.argument();
      for (Object item : value instanceof List<?> all ? all : List.of()) {
        if (Transaction.wordOf(item).equals(word)) {
          return true;
        }
      }
    }
    return false;
  }

  /**
   * A call that was passed over could explain a failure, or be one. Transactions go by their
   * values.
   */
  void requireKnown(List<ClientCall> calls) throws ImportException {
    for (ClientCall call : isTransactional() ? List.<ClientCall>of() : calls) {
      if (!functions.contains(call.function())) {
        throw call.fault("the workload %s has only %s".formatted(this, functions));
      }
    }
  }

  /** The text of its suite. */
  String suite() {
    try (InputStream text =
        Workload.class.getResourceAsStream((isTransactional() ? "transactions" : this) + ".toml")) {
      return new String(text.readAllBytes(), StandardCharsets.UTF_8);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
