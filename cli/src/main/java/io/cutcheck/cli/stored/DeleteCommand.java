package io.cutcheck.cli.stored;

import com.fasterxml.jackson.databind.JsonNode;
import io.cutcheck.cli.TextFormat;
import io.cutcheck.cli.options.ClientCommand;
import io.cutcheck.cluster.client.ClusterClient;
import java.io.IOException;
import java.io.PrintWriter;
import java.util.List;
import picocli.CommandLine.Command;
import picocli.CommandLine.Parameters;

@Command(
    name = "delete",
    description = "Delete batches, runs or suites from a cluster.",
    subcommands = {
      DeleteCommand.DeleteBatches.class,
      DeleteCommand.DeleteRuns.class,
      DeleteCommand.DeleteSuites.class
    },
    footerHeading = "%nExample:%n",
    footer = "  cutcheck delete batch 2027-01-04 --server http://a:7700")
public final class DeleteCommand {
  private abstract static class Deletion extends ClientCommand {
    @Parameters(
        arity = "1..*",
        paramLabel = "NAME",
        description = "One that is gone already is no error.")
    private List<String> names;

    /** Returns what to tell the user. */
    abstract String delete(ClusterClient cluster, String name)
        throws IOException, InterruptedException;

    @Override
    public void run(ClusterClient cluster, PrintWriter out)
        throws IOException, InterruptedException {
      for (String name : names) {
        out.println(name + ": " + delete(cluster, name));
      }
    }
  }

  @Command(
      name = "batch",
      aliases = "batches",
      description = "With its runs, except those that are pinned or are in another batch too.")
  static final class DeleteBatches extends Deletion {
    @Override
    String delete(ClusterClient cluster, String name) throws IOException, InterruptedException {
      JsonNode done = cluster.deleteBatch(name);
      return "deleted %s; kept %d in other batches, and %d pinned"
          .formatted(
              TextFormat.count(done.path("deleted").asInt(), "run"),
              done.path("in_other_batches").asInt(),
              done.path("pinned").size() + done.path("more_pinned").asInt());
    }
  }

  @Command(name = "run", aliases = "runs", description = "With its verdicts, even if it is pinned.")
  static final class DeleteRuns extends Deletion {
    @Override
    String delete(ClusterClient cluster, String name) throws IOException, InterruptedException {
      cluster.delete(name);
      return "deleted";
    }
  }

  @Command(name = "suite", aliases = "suites", description = "Reports that were made with it stay.")
  static final class DeleteSuites extends Deletion {
    @Override
    String delete(ClusterClient cluster, String name) throws IOException, InterruptedException {
      cluster.deleteSuite(name);
      return "deleted";
    }
  }
}
