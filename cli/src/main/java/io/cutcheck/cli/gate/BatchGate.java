package io.cutcheck.cli.gate;

import com.fasterxml.jackson.databind.JsonNode;
import io.cutcheck.cli.ExitCode;
import io.cutcheck.cli.TextFormat;
import io.cutcheck.cli.output.ExitTally;
import io.cutcheck.cli.output.GateAnswer;
import io.cutcheck.cluster.client.ClusterException;
import io.cutcheck.cluster.client.GateClient;
import io.cutcheck.cluster.client.GateClient.Reference;
import io.cutcheck.view.digest.BatchState;
import java.io.IOException;
import java.io.PrintWriter;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/** {@code --fail-on-new}: asks the cluster's gate, reports what it says, and then records that. */
public final class BatchGate {
  private static final int FORBIDDEN = 403;

  private final GateClient client;
  private final PrintWriter err;

  /** By suite, what has been reported and is yet to be recorded. */
  private final Map<String, JsonNode> nights = new LinkedHashMap<>();

  private final List<String> unsaid = new ArrayList<>();

  public BatchGate(GateClient client, PrintWriter err) {
    this.client = client;
    this.err = err;
  }

  /**
   * Judges the whole batch. The failures that the tally has stay, unless each is excused.
   *
   * @param size what this command has declared, or null
   */
  public GateAnswer judge(
      String suite, Reference reference, Integer size, boolean strict, ExitTally exit)
      throws IOException, InterruptedException {
    declare(reference, size);
    var answer = new GateAnswer(client.judge(suite, reference, strict));
    if (size != null
        && answer.isWhole()
        && answer.digest().path("runs").asInt() < size
        && !client.describe().has("declared_runs")) {
      throw new IOException(
          "the batch " + client.batch() + " was deleted while it was being gated");
    }
    exit.excuseFailures(print -> answer.excuse(print).isPresent());
    exit.forgetUnknownStrings();
    exit.add(answer.code());
    answer.night().ifPresent(night -> nights.put(suite, night));

    answer.shortfall().ifPresent(this::say);

    answer.remark().ifPresent(this::say);
    if (!answer.hasBaseline() && !answer.alarmingIssues().isEmpty()) {
      say("with no --line, --base or --since, nothing but a mute excuses a failure");
    }
    answer.unreached().forEach(question -> say(question + " held in no run"));
    answer.alarmingIssues().forEach(issue -> say("issue " + IssuesCommand.line(issue)));
    if (answer.unreached().isEmpty() && answer.alarmingIssues().isEmpty()) {
      say(conclusion(answer, exit.code(), strict));
    }
    return answer;
  }

  private static String conclusion(GateAnswer answer, ExitCode code, boolean strict) {
    if (code == ExitCode.UNEXPECTED) {
      return "a run has failed in a way that the batch does not show, and so nothing excuses";
    }
    if (code == ExitCode.OK) {
      return "no new failure";
    }
    return code == ExitCode.INCOMPLETE && answer.isOnlyShort()
        ? "no new failure, but runs are missing"
        : "no new failure, but not every run is decided" + (strict ? " without a warning" : "");
  }

  /**
   * A batch that was deleted under the uploads has lost what was declared before them. A token that
   * may only read is still told what the gate would say.
   */
  private void declare(Reference reference, Integer size) throws IOException, InterruptedException {
    if (!reference.namesALine() && size == null) {
      return;
    }
    JsonNode batch = client.describe();
    boolean lacksLine = reference.namesALine() && !batch.has("line") && !batch.has("base");
    Integer lostSize = batch.has("declared_runs") ? null : size;
    try {
      if (lacksLine || lostSize != null) {
        client.declare(reference, lostSize);
      }
    } catch (ClusterException e) {
      if (e.status() != FORBIDDEN) {
        throw e;
      }
    }
  }

  /**
   * Adds what a batch has besides the runs that it lists, such as those that have expired. No
   * failure is excused. Returns its digest.
   */
  public JsonNode addUnlisted(String suite, boolean strict, ExitTally exit)
      throws IOException, InterruptedException {
    ExitCode listed = exit.code();
    exit.forgetUnknownStrings();
    var answer = new GateAnswer(client.read(suite, Reference.NONE));
    // Other shards may still come, unless it was stopped. To have checked nothing is no pass.
    boolean hasRuns = answer.digest().path("runs").asInt() > 0;
    BatchState state = answer.stateWithoutGate();
    exit.add(
        state == BatchState.SHORT && hasRuns && !answer.isStopped() && answer.hasReachedAll()
            ? ExitCode.OK
            : ExitCode.numbered(state.exit()));
    exit.add(strict && answer.isDoubted() ? ExitCode.INVALID : ExitCode.OK);
    answer.shortfall().ifPresent(this::say);
    if (hasRuns && exit.code() != listed && exit.code() != ExitCode.OK) {
      say("the batch has runs that did not pass, and are not listed, as when they have expired");
      answer.unreached().forEach(question -> say(question + " held in no run"));
      answer.digest().path("notices").forEach(notice -> say(notice.path("key").asText()));
    }
    return answer.digest();
  }

  /**
   * The digest of the batch that a command has added its runs to. A string that those lack is no
   * fault if others have it.
   */
  public JsonNode whole(String suite, ExitTally exit) throws IOException, InterruptedException {
    var answer = new GateAnswer(client.read(suite, Reference.NONE));
    if (!answer.isDoubted()) {
      exit.forgetUnknownStrings();
    }
    return answer.digest();
  }

  /** Prints what is to be said of the answers so far. It comes last, where a CI log is read. */
  public void explain() {
    unsaid.forEach(text -> err.println(TextFormat.printable("cutcheck: " + text)));
    unsaid.clear();
  }

  /** The batch's name and shortfall, for a command that has sent only some of its runs. */
  public JsonNode describe() throws IOException, InterruptedException {
    return client.describe();
  }

  /**
   * Comes after all output, so that no night has what nobody was told. If it fails, the exit code
   * stands: the next night only reports those failures again.
   */
  public void record(ExitCode code, PrintWriter out) throws InterruptedException {
    if (code == ExitCode.FAILED || out.checkError() || err.checkError()) {
      return;
    }
    for (var night : nights.entrySet()) {
      try {
        client.record(night.getKey(), night.getValue());
      } catch (IOException e) {
        say("this night is not recorded, or may not be: " + e.getMessage());
      }
    }
    explain();
  }

  private void say(String text) {
    unsaid.add(text);
  }
}
