package io.cutcheck.cli.runs;

import static java.util.stream.Collectors.joining;

import io.cutcheck.cli.ExitCode;
import io.cutcheck.cli.FailureReporter;
import io.cutcheck.cli.UsageError;
import io.cutcheck.importer.ImportException;
import io.cutcheck.importer.ImportOptions;
import io.cutcheck.importer.ImportResult;
import io.cutcheck.importer.OtlpImporter;
import io.cutcheck.importer.OtlpReceiver;
import io.cutcheck.importer.SavedExports;
import io.cutcheck.importer.TimestampUnit;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
    name = "otlp",
    description = "Import OpenTelemetry traces as one run, from files or from live exporters.",
    footerHeading = "%nExamples:%n",
    footer = {
      "  cutcheck import otlp traces.json --out run",
      "  cutcheck import otlp --listen --out run --exec 'mvn test'"
    })
final class ImportOtlpCommand extends ImportCommand.ImportSubcommand {
  private static final Pattern ADDRESS = Pattern.compile("(?:\\[?(.+?)]?:)?(\\d{1,5})");
  private static final int HIGHEST_PORT = 65_535;

  /** A shell adds the signal's number to this. */
  private static final int KILLED_BY_SIGNAL = 128;

  @Parameters(
      paramLabel = "FILE",
      description = "OTLP as JSON or protobuf, plain, gzip or zstd; or a folder of such files.")
  private List<Path> inputs = List.of();

  @Option(
      names = "--listen",
      arity = "0..1",
      fallbackValue = "4318",
      paramLabel = "[HOST:]PORT",
      description =
          "Receive OTLP over HTTP and gRPC until Ctrl-C or SIGTERM. Default: 127.0.0.1:4318.")
  private String listen;

  @Option(
      names = "--exec",
      paramLabel = "COMMAND",
      description =
          "With --listen: run this shell command with OTEL_EXPORTER_OTLP_ENDPOINT set, and stop"
              + " listening when it ends.")
  private String command;

  @Option(
      names = "--ts-unit",
      paramLabel = "UNIT",
      description =
          "The unit of ts, and so of a skew: ms (milliseconds, the default), us or ns. Each keeps"
              + " the fraction, which ts() in a query rounds down.")
  private TimestampUnit unit = TimestampUnit.MS;

  private final CompletableFuture<Void> stopRequested = new CompletableFuture<>();
  private String commandFailure;
  private SavedExports saved;

  @Override
  public Integer call() throws IOException {
    if (listen == null) {
      if (inputs.isEmpty() || command != null) {
        throw new UsageError("name the files to import, or give --listen, which --exec needs too");
      }
      return super.call();
    }
    // A signal is the usual way to end the run, so the JVM must stay until the run is written.
    CompletableFuture<Integer> exit = new CompletableFuture<>();
    Thread onSignal =
        new Thread(
            () -> {
              stopRequested.complete(null);
              Runtime.getRuntime().halt(exit.join());
            });
    Runtime.getRuntime().addShutdownHook(onSignal);
    int code = ExitCode.FAILED.number();
    try {
      code = listenAndWrite();
    } finally {
      if (!stopRequested.isDone()) {
        Runtime.getRuntime().removeShutdownHook(onSignal);
      }
      err().flush();
      exit.complete(code);
    }
    return code;
  }

  /** Reports failures itself, since after a signal the JVM halts as soon as this has returned. */
  private int listenAndWrite() {
    try {
      super.call();
    } catch (IOException | RuntimeException | Error e) {
      int code = FailureReporter.report(e, err());
      if (saved != null && saved.count() > 0) {
        err()
            .printf(
                "cutcheck: no run was written, but the %d exports are kept. Make it with: cutcheck"
                    + " import otlp %s --out DIR%n",
                saved.count(),
                Stream.concat(inputs.stream(), Stream.of(saved.folder()))
                    .map(Path::toString)
                    .collect(joining(" ")));
      } else {
        deleteSaved();
      }
      return code;
    }
    deleteSaved();
    if (commandFailure != null) {
      err().println("cutcheck: " + commandFailure + "; its spans are saved");
    }
    return (commandFailure == null ? ExitCode.OK : ExitCode.FAILED).number();
  }

  private void deleteSaved() {
    try {
      if (saved != null) {
        saved.delete();
      }
    } catch (IOException e) {
      err().println("note: " + saved.folder() + " is not needed, but could not be deleted: " + e);
    }
  }

  @Override
  ImportResult read(ImportOptions options) throws ImportException, IOException {
    OtlpImporter importer = new OtlpImporter();
    for (Path file : ImportInputs.files(inputs, out(), importer::recordLoss)) {
      importer.add(file);
    }
    if (listen != null) {
      saved = SavedExports.beside(out());
      importer.saveTo(saved);
      try (OtlpReceiver receiver = new OtlpReceiver(address(), importer)) {
        err().println("listening for OTLP over HTTP and gRPC at " + receiver.endpoint());
        awaitEndOfRun(receiver, importer);
      }
      importer.endListening();
    }
    return importer.finish(options, unit);
  }

  private void awaitEndOfRun(OtlpReceiver receiver, OtlpImporter importer) throws IOException {
    if (command == null) {
      err().println("press Ctrl-C when the run has ended");
      stopRequested.join();
      return;
    }
    // Standard output is for results only, so the command's own goes to standard error.
    ProcessBuilder shell = new ProcessBuilder("sh", "-c", "exec >&2\n" + command);
    shell.redirectError(ProcessBuilder.Redirect.INHERIT);
    shell.environment().put("OTEL_EXPORTER_OTLP_ENDPOINT", receiver.endpoint().toString());
    SdkEnvironment.askForEverySpan(shell.environment());
    Process process = shell.start();
    process.getOutputStream().close();
    CompletableFuture.anyOf(process.onExit(), stopRequested).join();
    // A signal to the whole group reaches the command too, which may then exit with any code.
    if (stopRequested.isDone()) {
      commandFailure = "a signal stopped the command before its end";
      importer.recordLoss(commandFailure);
      List<ProcessHandle> children = process.descendants().toList();
      process.destroy();
      children.forEach(ProcessHandle::destroy);
    } else if (process.exitValue() != 0) {
      commandFailure = "the command exited with " + process.exitValue();
      if (process.exitValue() > KILLED_BY_SIGNAL) {
        importer.recordLoss(commandFailure + ", as after a signal");
      }
    }
  }

  private InetSocketAddress address() {
    Matcher parts = ADDRESS.matcher(listen);
    if (!parts.matches() || Integer.parseInt(parts.group(2)) > HIGHEST_PORT) {
      throw new UsageError("--listen " + listen + ": expected a port, or HOST:PORT");
    }
    return InetSocketAddress.createUnresolved(
        parts.group(1) == null ? "127.0.0.1" : parts.group(1), Integer.parseInt(parts.group(2)));
  }
}
