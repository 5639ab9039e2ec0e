package io.cutcheck.cli.runs;

import io.cutcheck.cli.ExitCode;
import io.cutcheck.cli.TextFormat;
import io.cutcheck.cli.UsageError;
import io.cutcheck.cli.options.OutputFolder;
import io.cutcheck.importer.ImportException;
import io.cutcheck.importer.jepsen.JepsenImporter;
import io.cutcheck.importer.jepsen.Workload;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Optional;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;

@Command(
    name = "jepsen",
    description = "Import a Jepsen history, with a suite that judges its workload.",
    footerHeading = "%nExample:%n",
    footer =
        "  cutcheck import jepsen store/latest --out run%n  cutcheck check run --suite"
            + " run/suite.toml")
final class ImportJepsenCommand implements Callable<Integer> {
  @Spec private CommandSpec spec;

  @Parameters(
      paramLabel = "PATH",
      description =
          "A history in EDN, in JSON or as the log's lines; plain, gzip or zstd; or one test's"
              + " folder in a store.")
  private Path input;

  @Option(names = "--out", required = true, paramLabel = "DIR", description = "A new folder.")
  private Path out;

  @Option(
      names = "--workload",
      paramLabel = "NAME",
      description =
          "cas-register, kv, mutex, queue, set, counter, bank, unique-ids, list-append or"
              + " rw-register. Default: the one that the history's functions show.")
  private Optional<String> workload = Optional.empty();

  @Option(
      names = "--level",
      paramLabel = "MODEL",
      description =
          "For transactions, Elle's name of a consistency model. Default: strict-serializable.")
  private Optional<String> level = Optional.empty();

  @Option(
      names = "--initial",
      paramLabel = "EDN",
      description =
          "The first value of a register or a counter, or a bank's total. Default: nil, 0, or the"
              + " first read's.")
  private Optional<String> initial = Optional.empty();

  @Mixin private AcceptOption accept;

  @Override
  public Integer call() throws IOException {
    OutputFolder.requireEmpty(out);
    JepsenImporter.ImportedHistory imported;
    try {
      Optional<Workload> named =
          workload.isPresent() ? Optional.of(Workload.named(workload.get())) : Optional.empty();
      imported = new JepsenImporter(named, level, initial, accept.kinds()).write(input, out);
    } catch (ImportException e) {
      throw new UsageError(TextFormat.printable(e.getMessage()));
    }
    AcceptOption.tell(imported.notes(), imported.warnings(), spec.commandLine().getErr());
    spec.commandLine()
        .getOut()
        .printf(
            "%s: %d operations of %s, as %d processes and %d events%n",
            out,
            imported.calls(),
            imported.workload(),
            imported.events().size(),
            imported.events().values().stream().mapToLong(it -> it).sum());
    return ExitCode.OK.number();
  }
}
