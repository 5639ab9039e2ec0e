package io.cutcheck.cli.stored;

import io.cutcheck.cli.options.ClientCommand;
import io.cutcheck.cluster.client.ClusterClient;
import java.io.IOException;
import java.io.PrintWriter;
import java.util.List;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
    name = "pin",
    description = "Keep runs on a cluster beyond its retention time.",
    customSynopsis = "cutcheck pin RUN... --server URL[,URL...] [OPTIONS]",
    sortOptions = false,
    footerHeading = "%nExample:%n",
    footer = "  cutcheck pin seed-17 --server http://a:7700")
public final class PinCommand extends ClientCommand {
  @Parameters(arity = "1..*", paramLabel = "RUN", description = "A stored run's name.")
  private List<String> runs;

  @Option(names = "--remove", description = "Unpin them. One whose time is up then expires.")
  private boolean remove;

  @Override
  public void run(ClusterClient cluster, PrintWriter out) throws IOException, InterruptedException {
    for (String run : runs) {
      cluster.setPinned(run, !remove);
      out.println(run + (remove ? ": unpinned" : ": pinned"));
    }
  }
}
