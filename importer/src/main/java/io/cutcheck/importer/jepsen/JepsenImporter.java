package io.cutcheck.importer.jepsen;

import io.cutcheck.importer.Decompressor;
import io.cutcheck.importer.DoubtKind;
import io.cutcheck.importer.ImportDoubts;
import io.cutcheck.importer.ImportException;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.charset.CharacterCodingException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.SortedMap;
import java.util.stream.Stream;

/**
 * Imports one Jepsen history.
 *
 * @param workload without one, the history must show it
 * @param level for transactions, Elle's name of a consistency model
 * @param initial in EDN: a register's first value, a counter's, or a bank's total
 * @param accepted the doubts that the user has ruled out
 */
public record JepsenImporter(
    Optional<Workload> workload,
    Optional<String> level,
    Optional<String> initial,
    Set<DoubtKind> accepted) {
  private static final int MOST_BYTES = 2_000_000_000;
  private static final List<String> IN_A_STORE =
      List.of("history.edn", "history.json", "history.txt", "jepsen.log");

  /**
   * What was written.
   *
   * @param events by process
   * @param notes the doubts that were accepted
   * @param warnings the others, which the run keeps
   */
  public record ImportedHistory(
      Workload workload,
      int calls,
      SortedMap<String, Integer> events,
      List<String> notes,
      List<String> warnings) {}

  /** Writes the run and its {@code suite.toml} into the folder, or leaves nothing there. */
  public ImportedHistory write(Path input, Path folder) throws ImportException, IOException {
    Path file = Files.isDirectory(input) ? historyIn(input) : input;
    ImportDoubts doubts = new ImportDoubts();
    List<HistoryEntry> entries =
        HistoryReader.read(
            file.toString(), textOf(file), accepted.contains(DoubtKind.UNENDED_LINE), doubts);
    try {
      JepsenHistory history = JepsenHistory.of(entries, workload, doubts);
      entries.clear();
      return write(history, folder);
    } catch (ImportException e) {
      throw new ImportException(file + ": " + e.getMessage());
    } catch (UncheckedIOException e) {
      throw e.getCause();
    }
  }

  private ImportedHistory write(JepsenHistory history, Path folder)
      throws ImportException, IOException {
    Workload chosen = workload.isPresent() ? workload.get() : Workload.of(history.calls());
    chosen.requireKnown(history.calls());
    if (level.isPresent() && !chosen.isTransactional()) {
      throw new ImportException(
          "--level is for list-append and rw-register, but the workload is " + chosen);
    }
    Object first = initial.isPresent() ? HistoryReader.value("--initial", initial.get()) : null;
    if (history.calls().stream().noneMatch(ClientCall::isOk)) {
      history.doubts().add(DoubtKind.UNJUDGED_CALLS, "no call is ok, so there is nothing to judge");
    }
    try (RunFolder run = new RunFolder(folder, history)) {
      String suite = chosen.suite();
      switch (chosen) {
        case CAS_REGISTER -> new LinearizableLogs(history, run).register(first);
        case KV -> new LinearizableLogs(history, run).keyValue(first);
        case MUTEX -> new LinearizableLogs(history, run).mutex(first);
        case COUNTER -> new InvariantLogs(history, run).counter(first);
        case BANK -> suite = new InvariantLogs(history, run).bank(first, suite);
        default -> suite = withoutInitial(chosen, first, history, run);
      }
      List<String> notes = new ArrayList<>();
      history.doubts().accept(accepted, notes);
      return new ImportedHistory(
          chosen, history.calls().size(), run.finish(suite), notes, history.doubts().warnings());
    }
  }

  private String withoutInitial(Workload chosen, Object first, JepsenHistory history, RunFolder run)
      throws ImportException {
    if (first != null) {
      throw new ImportException("the workload " + chosen + " starts empty, and takes no --initial");
    }
    switch (chosen) {
      case QUEUE -> new LinearizableLogs(history, run).queue();
      case SET -> new InvariantLogs(history, run).set();
      case UNIQUE_IDS -> new InvariantLogs(history, run).uniqueIds();
      default -> {
        IsolationLevel wanted = IsolationLevel.named(level.orElse("strict-serializable"));
        new TransactionLogs(history, run, wanted).write(chosen == Workload.LIST_APPEND);
        return wanted.fill(chosen.suite(), history.calls());
      }
    }
    return chosen.suite();
  }

  private static Path historyIn(Path store) throws ImportException {
    return IN_A_STORE.stream()
        .flatMap(name -> Stream.of(name, name + ".zst", name + ".gz"))
        .map(store::resolve)
        .filter(Files::isRegularFile)
        .findFirst()
        .orElseThrow(
            () ->
                new ImportException(
                    "%s has none of %s; name one test's folder, such as store/latest"
                        .formatted(store, IN_A_STORE)));
  }

  private static String textOf(Path file) throws ImportException, IOException {
    if (Files.size(file) > MOST_BYTES) {
      throw new ImportException(file + ": it has over " + MOST_BYTES + " bytes");
    }
    byte[] bytes =
        new Decompressor(file.toString(), MOST_BYTES).decompress(Files.readAllBytes(file));
    boolean isWide = bytes.length > 1 && (bytes[0] & bytes[1] & 0xfe) == 0xfe;
    try {
      String text =
          (isWide ? StandardCharsets.UTF_16 : StandardCharsets.UTF_8)
              .newDecoder()
              .decode(ByteBuffer.wrap(bytes))
              .toString();
      return text.startsWith("\uFEFF") ? text.substring(1) : text;
    } catch (CharacterCodingException _) {
      throw new ImportException(
          file
              + ": it is not UTF-8 text; of a store's folder, name history.edn and not"
              + " test.jepsen");
    }
  }
}
