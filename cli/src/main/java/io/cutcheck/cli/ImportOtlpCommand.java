package io.cutcheck.cli;

import io.cutcheck.importer.ImportException;
import io.cutcheck.importer.ImportResult;
import io.cutcheck.importer.InitialValue;
import io.cutcheck.importer.OtlpImporter;
import io.cutcheck.importer.OtlpReceiver;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.nio.file.Files;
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

  private final CompletableFuture<Void> stopRequested = new CompletableFuture<>();
  private int commandExit;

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
      code = super.call();
      if (commandExit != 0) {
        err().println("cutcheck: the command exited with " + commandExit + "; its spans are saved");
        code = ExitCode.FAILED.number();
      }
    } catch (UsageError | IOException e) {
      if (!stopRequested.isDone()) {
        throw e;
      }
      err().println("cutcheck: " + e.getMessage());
      code = (e instanceof UsageError ? ExitCode.INVALID : ExitCode.FAILED).number();
    } finally {
      if (!stopRequested.isDone()) {
        Runtime.getRuntime().removeShutdownHook(onSignal);
      }
      err().flush();
      exit.complete(code);
    }
    return code;
  }

  @Override
  ImportResult read(List<InitialValue> initialValues) throws ImportException, IOException {
    OtlpImporter importer = new OtlpImporter();
    for (Path input : inputs) {
      for (Path file : filesIn(input)) {
        importer.add(file.toString(), Files.readAllBytes(file));
      }
    }
    if (listen != null) {
      try (OtlpReceiver receiver = new OtlpReceiver(address(), importer)) {
        err().println("listening for OTLP over HTTP and gRPC at " + receiver.endpoint());
        awaitEndOfRun(receiver);
      }
    }
    return importer.finish(initialValues);
  }

  private void awaitEndOfRun(OtlpReceiver receiver) throws IOException {
    if (command == null) {
      err().println("press Ctrl-C when the run has ended");
      stopRequested.join();
      return;
    }
    // Standard output is for results only, so the command's own goes to standard error.
    ProcessBuilder shell = new ProcessBuilder("sh", "-c", "exec >&2\n" + command);
    shell.redirectError(ProcessBuilder.Redirect.INHERIT);
    shell.environment().put("OTEL_EXPORTER_OTLP_ENDPOINT", receiver.endpoint().toString());
    Process process = shell.start();
    process.getOutputStream().close();
    CompletableFuture.anyOf(process.onExit(), stopRequested).join();
    if (process.isAlive()) {
      process.descendants().forEach(ProcessHandle::destroy);
      process.destroy();
    } else {
      commandExit = process.exitValue();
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

  private static List<Path> filesIn(Path input) throws IOException {
    if (!Files.isDirectory(input)) {
      return List.of(input);
    }
    try (Stream<Path> entries = Files.list(input)) {
      return entries.filter(Files::isRegularFile).sorted().toList();
    }
  }
}
