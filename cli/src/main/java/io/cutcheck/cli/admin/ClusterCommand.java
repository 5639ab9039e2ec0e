package io.cutcheck.cli.admin;

import io.cutcheck.cli.ExitCode;
import io.cutcheck.cli.Main;
import io.cutcheck.cli.UsageError;
import io.cutcheck.cluster.local.ClusterSpec;
import io.cutcheck.cluster.local.LocalCluster;
import io.cutcheck.cluster.local.LocalNode;
import io.cutcheck.cluster.local.ReadinessProbe;
import io.cutcheck.cluster.security.Credentials;
import io.cutcheck.cluster.security.Role;
import java.io.IOException;
import java.io.PrintWriter;
import java.net.URI;
import java.nio.file.FileAlreadyExistsException;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.concurrent.Callable;
import java.util.stream.Collectors;
import picocli.CommandLine.Command;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;

@Command(
    name = "cluster",
    description =
        "Run a cluster on this machine, make a cluster's credentials, or look after a running one.",
    subcommands = {
      ClusterCommand.Up.class,
      ClusterCommand.Status.class,
      ClusterCommand.Down.class,
      ClusterCommand.MakeCredentials.class,
      InitCommand.class,
      BackupCommand.class,
      RebuildCommand.class,
      DrainCommand.class
    },
    footerHeading = "%nExample:%n",
    footer = {
      "  cutcheck cluster up --nodes 3 --dir /tmp/cluster --port 7700",
      "  cutcheck submit runs/* --server http://127.0.0.1:7700 --suite suite.toml --wait",
      "  cutcheck cluster down --dir /tmp/cluster"
    })
public final class ClusterCommand {
  private abstract static class InFolder implements Callable<Integer> {
    @Spec CommandSpec spec;

    @Option(names = "--dir", required = true, paramLabel = "DIR", description = "The folder.")
    Path folder;

    PrintWriter out() {
      return spec.commandLine().getOut();
    }
  }

  @Command(
      name = "up",
      description =
          "Start node processes, and print their URLs once all are ready. A folder that already"
              + " holds a cluster is started again, with its data, and is never founded anew.")
  static final class Up extends InFolder {
    @Option(
        names = "--nodes",
        paramLabel = "N",
        description = "How many (default: 3, or as before).")
    private Integer nodes;

    @Option(
        names = "--workers",
        paramLabel = "N",
        description = "How many workers to start beside them (default: none, or as before).")
    private Integer workers;

    @Option(
        names = "--port",
        paramLabel = "P",
        description = "Node i serves HTTP on P+i (default: 7700, or as before).")
    private Integer port;

    @Option(
        names = "--keeper-port",
        paramLabel = "K",
        description =
            "The ZooKeeper servers take the ports from K on: 4 of them, from 3 nodes 12, and from 9"
                + " nodes 20 (default: free ones, or as before).")
    private Integer keeperPort;

    // Gains TLS and tokens (not measured). Off because this cluster is on loopback, and each client
    // would need the credentials. Turn it on where others share the machine, or to rehearse a real
    // cluster. journal/one-core.md has what the ciphers cost.
    @Option(
        names = "--secure",
        description = "Make DIR/credentials, and demand them on every port.")
    private boolean secure;

    @Parameters(
        paramLabel = "-- FLAG",
        description =
            "Further flags for each `cutcheck node`. Earlier ones stay, until they are given anew"
                + " or deleted from \"flags\" in DIR/cluster.json.")
    private List<String> nodeArguments = List.of();

    @Override
    public Integer call() throws IOException, InterruptedException {
      Optional<LocalCluster> old =
          LocalCluster.existsIn(folder) ? Optional.of(LocalCluster.read(folder)) : Optional.empty();
      try {
        ClusterSpec plan =
            new ClusterSpec(
                folder,
                nodes != null ? nodes : old.map(c -> c.nodes().size()).orElse(3),
                workers != null ? workers : old.map(c -> c.workers().size()).orElse(0),
                port != null ? port : old.map(c -> c.urls().getFirst().getPort()).orElse(7700),
                keeperPort == null ? OptionalInt.empty() : OptionalInt.of(keeperPort),
                secure || old.map(LocalCluster::credentials).isPresent(),
                Main.class.getName(),
                nodeArguments);
        LocalCluster cluster = LocalCluster.up(plan);
        out().println(cluster.urls().stream().map(URI::toString).collect(Collectors.joining(",")));
        if (cluster.whyAwaitsOperator().orElse(null) instanceof String reason) {
          // An older version's catalog must be rebuilt by that version, and the node says so.
          String advice =
              reason.replaceFirst(
                  "cluster (rebuild|init)( --server URL)?",
                  "cluster $1 --server " + cluster.urls().getFirst());
          spec.commandLine().getErr().println("cutcheck: the nodes are running, but " + advice);
        }
        return ExitCode.OK.number();
      } catch (IllegalArgumentException e) {
        throw new UsageError("cutcheck: " + e.getMessage());
      }
    }
  }

  @Command(name = "status", description = "Show each node. Exits with 4 unless all are ready.")
  static final class Status extends InFolder {
    @Override
    public Integer call() throws IOException, InterruptedException {
      LocalCluster cluster = LocalCluster.read(folder);
      ExitCode exit = ExitCode.OK;
      try (ReadinessProbe probe = new ReadinessProbe(cluster.readCredentials())) {
        for (LocalNode node : cluster.nodes()) {
          Optional<ProcessHandle> process = node.process();
          boolean ready = process.isPresent() && probe.isReady(node.url());
          exit = ready ? exit : ExitCode.FAILED;
          out()
              .printf(
                  "%s  %-9s  %-6s  %-11s  %s%n",
                  node.url(),
                  ready ? "ready" : process.isPresent() ? "not ready" : "down",
                  node.keeper() ? "keeper" : "",
                  process.map(running -> "pid " + running.pid()).orElse(""),
                  node.log());
        }
      }
      for (LocalNode worker : cluster.workers()) {
        Optional<ProcessHandle> process = worker.process();
        out()
            .printf(
                "worker  %-11s  %s%n",
                process.map(it -> "pid " + it.pid()).orElse("down"), worker.log());
      }
      return exit.number();
    }
  }

  @Command(name = "down", description = "Stop the nodes and workers. The data stays.")
  static final class Down extends InFolder {
    @Override
    public Integer call() throws IOException, InterruptedException {
      LocalCluster.read(folder).down();
      return ExitCode.OK.number();
    }
  }

  @Command(name = "credentials", description = "Make a cluster's certificate and tokens.")
  static final class MakeCredentials extends InFolder {
    @Option(
        names = "--hosts",
        split = ",",
        paramLabel = "NAME",
        description = "Names that curl and browsers will use, such as *.ci.example.com.")
    private List<String> hosts = List.of();

    @Override
    public Integer call() throws IOException {
      try {
        Credentials made = Credentials.create(folder, hosts);
        out().println("Each node needs the whole folder: cutcheck node --credentials " + folder);
        out().println("Each client needs " + made.authorityFile() + ", and one of");
        out().println("  " + made.tokenFile(Role.READ) + ", to read and to ask");
        out().println("  " + made.tokenFile(Role.WRITE) + ", to upload and to delete too");
        out().println("  " + made.tokenFile(Role.ADMIN) + ", to rebuild and to drain too");
        out().println("Each worker needs that certificate, and " + made.tokenFile(Role.WORKER));
        return ExitCode.OK.number();
      } catch (FileAlreadyExistsException e) {
        throw new UsageError("cutcheck: " + e.getMessage());
      }
    }
  }
}
