package io.cutcheck.cli.options;

import io.cutcheck.cli.ExitCode;
import io.cutcheck.cli.UsageError;
import io.cutcheck.cluster.client.ClusterClient;
import io.cutcheck.cluster.client.ClusterException;
import java.io.IOException;
import java.io.PrintWriter;
import java.time.Duration;
import java.util.concurrent.Callable;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Spec;

/** A command that makes a few calls to a cluster. A call that is refused is a usage error. */
public abstract class ClientCommand implements Callable<Integer> {
  private static final Duration PATIENCE = Duration.ofSeconds(60);

  @Spec private CommandSpec spec;
  @Mixin private ServerOptions servers;

  private ExitCode exit = ExitCode.OK;

  public abstract void run(ClusterClient cluster, PrintWriter out)
      throws IOException, InterruptedException;

  /** Makes the command end with this code, unless a graver one applies. */
  public final void exitWith(ExitCode code) {
    exit = exit.and(code);
  }

  public final PrintWriter err() {
    return spec.commandLine().getErr();
  }

  @Override
  public final Integer call() throws IOException, InterruptedException {
    try (ClusterClient cluster = servers.connect(servers.urls(), PATIENCE)) {
      run(cluster, spec.commandLine().getOut());
      return exit.number();
    } catch (ClusterException e) {
      throw UsageError.unlessRefused(e);
    }
  }
}
