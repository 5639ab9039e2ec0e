package io.cutcheck.cluster.local;

import com.fasterxml.jackson.annotation.JsonInclude;
import java.io.File;
import java.io.IOException;
import java.lang.ProcessBuilder.Redirect;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;

/**
 * One entry of cluster.json.
 *
 * @param url null for a worker
 * @param pid as it was last started by {@code up}
 * @param command starts it again, from any folder
 */
public record LocalNode(
    @JsonInclude(JsonInclude.Include.NON_NULL) URI url,
    long pid,
    String data,
    String log,
    boolean keeper,
    List<String> command) {
  public LocalNode {
    command = List.copyOf(command);
  }

  /**
   * An argument that tells the node's process, whoever started it. A pid may be another's by now.
   */
  static String marker(String data) {
    return "-Dcutcheck.node=" + data + "/";
  }

  public Optional<ProcessHandle> process() {
    return ProcessHandle.of(pid)
        .filter(this::runsAs)
        .or(() -> ProcessHandle.allProcesses().filter(this::runsAs).findFirst());
  }

  /** Only a JVM counts, and not a shell that has the command as its argument. */
  boolean runsAs(ProcessHandle process) {
    return process.info().commandLine().orElse("").contains("java " + marker(data) + " ")
        && process.info().command().orElse("").contains("/java");
  }

  /** Starts it in a session of its own where that can be had, so that no Ctrl-C reaches it. */
  Process start() throws IOException {
    List<String> detached = new ArrayList<>();
    Stream.of("/usr/bin/setsid", "/bin/setsid")
        .filter(tool -> Files.isExecutable(Path.of(tool)))
        .findFirst()
        .ifPresent(detached::add);
    detached.addAll(command);
    Process process =
        new ProcessBuilder(detached)
            .directory(Files.createDirectories(Path.of(data)).getParent().toFile())
            .redirectErrorStream(true)
            .redirectOutput(Redirect.appendTo(new File(log)))
            .start();
    process.getOutputStream().close();
    return process;
  }

  LocalNode withPid(long running) {
    return new LocalNode(url, running, data, log, keeper, command);
  }

  String endOfLog() throws IOException {
    List<String> lines = new String(Files.readAllBytes(Path.of(log))).lines().toList();
    return String.join("\n", lines.subList(Math.max(0, lines.size() - 12), lines.size()));
  }
}
