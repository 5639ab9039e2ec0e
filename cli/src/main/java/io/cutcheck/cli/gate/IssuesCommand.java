package io.cutcheck.cli.gate;

import com.fasterxml.jackson.databind.JsonNode;
import io.cutcheck.cli.TextFormat;
import io.cutcheck.cli.UsageError;
import io.cutcheck.cli.options.ClientCommand;
import io.cutcheck.cluster.client.ClusterClient;
import io.cutcheck.cluster.gate.issues.IssueOrigin;
import io.cutcheck.cluster.peer.HttpJson;
import java.io.IOException;
import java.io.PrintWriter;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Collectors;
import picocli.CommandLine.ArgGroup;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
    name = "issues",
    description =
        "List a suite's issues over all the nights kept, or show, resolve, mute or merge one.",
    customSynopsis = "cutcheck issues SUITE --server URL[,URL...] [OPTIONS]",
    sortOptions = false,
    footerHeading = "%nExample:%n",
    footer = "  cutcheck issues nightly --server URL --mute 1f0c9a33 --note 'PAY-412'")
public final class IssuesCommand extends ClientCommand {
  @Parameters(paramLabel = "SUITE", description = "A stored suite's name.")
  private String suite;

  @Option(
      names = "--owner",
      paramLabel = "NAME",
      description = "List only the issues of this owner's questions.")
  private String owner;

  @ArgGroup private Change change = new Change();

  @Option(names = "--into", paramLabel = "ID", description = "With --merge: the issue that stays.")
  private String into;

  @Option(names = "--note", paramLabel = "TEXT", description = "With --mute or --merge: why.")
  private String note;

  @Option(
      names = "--any-cause",
      description = "With --mute: mute every failure of its questions, up to their rate.")
  private boolean anyCause;

  @Option(
      names = "--line",
      paramLabel = "NAME",
      description = "With --resolve: the one line that has the fix. By default, every line.")
  private String line;

  private static final class Change {
    @Option(
        names = "--show",
        paramLabel = "ID",
        description = "Name its last good and first bad night, and its failing runs.")
    private String show;

    @Option(
        names = "--resolve",
        paramLabel = "ID",
        description = "Say that it is fixed: one run with it then fails the gate. This unmutes it.")
    private String resolve;

    @Option(
        names = "--mute",
        paramLabel = "ID",
        description = "Don't let --fail-on-new fail on it, unless it escalates.")
    private String mute;

    @Option(names = "--unmute", paramLabel = "ID", description = "Undo that.")
    private String unmute;

    @Option(names = "--merge", paramLabel = "ID", description = "Make it a part of another issue.")
    private String merge;

    @Option(names = "--unmerge", paramLabel = "ID", description = "Undo that.")
    private String unmerge;
  }

  @Override
  public void run(ClusterClient cluster, PrintWriter out) throws IOException, InterruptedException {
    if (change.merge == null ^ into == null
        || note != null && change.mute == null && into == null) {
      throw new UsageError(
          "cutcheck: --merge and --into go together, and --note with those or --mute");
    }
    if (anyCause && change.mute == null || line != null && change.resolve == null) {
      throw new UsageError("cutcheck: --any-cause goes with --mute, and --line with --resolve");
    }
    if (change.show != null) {
      JsonNode origin = cluster.issueOrigin(suite, change.show);
      IssueOriginText.lines(HttpJson.MAPPER.treeToValue(origin, IssueOrigin.class))
          .forEach(out::println);
      return;
    }
    if (change.resolve != null) {
      cluster.resolve(suite, change.resolve, line);
    } else if (anyCause) {
      cluster.muteAnyCause(suite, change.mute, note);
    } else if (change.mute != null || change.unmute != null) {
      cluster.setMuted(
          suite, change.mute == null ? change.unmute : change.mute, change.mute != null, note);
    } else if (change.merge != null || change.unmerge != null) {
      cluster.setMerged(suite, change.merge == null ? change.unmerge : change.merge, into, note);
    }
    JsonNode answer = cluster.issues(suite);
    list(answer.path("issues"), out);
    if (answer.path("ungrouped").asInt() > 0) {
      err().println("cutcheck: some failures are not yet grouped; ask again for those");
    }
  }

  private void list(JsonNode issues, PrintWriter out) {
    var others = new ArrayList<JsonNode>();
    for (JsonNode issue : issues) {
      if (owner == null || owners(issue).contains(owner)) {
        out.println(line(issue));
      } else {
        others.add(issue);
      }
    }
    if (!others.isEmpty()) {
      err()
          .println(
              "cutcheck: --owner leaves out %s, %d alarming"
                  .formatted(
                      TextFormat.count(others.size(), "issue"),
                      others.stream().filter(it -> it.path("alarming").asBoolean()).count()));
    }
  }

  private static List<String> owners(JsonNode issue) {
    return issue.path("owners").valueStream().map(JsonNode::asText).toList();
  }

  /** What the state, which goes by the latest batches, does not tell. */
  private static String standing(JsonNode issue) {
    List<String> lines = issue.path("open_on").valueStream().map(JsonNode::asText).toList();
    return (issue.path("any_cause").asBoolean() ? " (muted for any cause)" : "")
        + (issue.path("mute_lacks_rate").asBoolean()
            ? " (its mute excuses nothing: repeat it once a whole batch has the issue)"
            : "")
        + (issue.path("resolved").asBoolean() ? " (resolved)" : "")
        + (lines.isEmpty() || issue.path("runs").asInt() > 0
            ? ""
            : " (still open on " + String.join(", ", lines) + ")");
  }

  /** As in {@code 1f0c9a33 new, in 4 runs (mon to mon): vote_once, as in seed-7: "restart" ...}. */
  static String line(JsonNode issue) {
    JsonNode lead = issue.path("symptoms").path(0);
    return TextFormat.printable(
        "%s %s%s%s%s, in %s (%s to %s): %s%s, as in %s: %s%s%s"
            .formatted(
                issue.path("id").asText(),
                issue.path("state").asText(),
                issue.path("escalating").asBoolean() ? ", escalating" : "",
                issue.path("muted").asBoolean() ? ", muted" : "",
                issue.hasNonNull("muted_by") ? " by " + issue.get("muted_by").asText() : "",
                TextFormat.count(issue.path("runs").asInt(), "run"),
                issue.path("first_seen").asText(),
                issue.path("last_seen").asText(),
                issue.path("symptoms").findValuesAsText("question").stream()
                    .distinct()
                    .collect(Collectors.joining(", ")),
                owners(issue).isEmpty() ? "" : " (owner: " + String.join(", ", owners(issue)) + ")",
                lead.path("run").asText(),
                lead.path("key").asText(),
                standing(issue),
                issue.hasNonNull("note") ? " [" + issue.get("note").asText() + "]" : ""));
  }
}
