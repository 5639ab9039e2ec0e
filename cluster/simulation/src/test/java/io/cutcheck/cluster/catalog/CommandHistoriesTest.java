package io.cutcheck.cluster.catalog;

import static org.assertj.core.api.Assertions.assertThat;

import io.cutcheck.cluster.catalog.batch.MemberTable;
import io.cutcheck.cluster.catalog.batch.Rejections;
import io.cutcheck.cluster.catalog.check.CheckRow;
import io.cutcheck.cluster.catalog.check.Results;
import io.cutcheck.cluster.catalog.cluster.Tick;
import io.cutcheck.cluster.catalog.file.FileRow;
import io.cutcheck.cluster.catalog.file.FileTable;
import io.cutcheck.cluster.catalog.lifecycle.DeleteRun;
import io.cutcheck.cluster.catalog.lifecycle.Pin;
import io.cutcheck.cluster.catalog.node.Join;
import io.cutcheck.cluster.catalog.node.Leave;
import io.cutcheck.cluster.catalog.node.NodeRow;
import io.cutcheck.cluster.catalog.order.OrderRow;
import io.cutcheck.cluster.catalog.queue.AskCheck;
import io.cutcheck.cluster.catalog.queue.AskQuery;
import io.cutcheck.cluster.catalog.queue.CancelCheck;
import io.cutcheck.cluster.catalog.repair.LostFiles;
import io.cutcheck.cluster.catalog.run.RunTable;
import io.cutcheck.cluster.catalog.suite.SuiteChoice;
import io.cutcheck.cluster.catalog.suite.SuiteTable;
import io.cutcheck.cluster.simulation.Recount;
import java.net.URI;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import org.junit.jupiter.api.Test;

/** Seeded histories of commands, held against a plain model and a recount. */
class CommandHistoriesTest {
  private static final int SEEDS = Integer.getInteger("histories", 60);
  private static final int STEPS = 150;

  /** A command, and what it does to the model. */
  private record Step(Command<?> command, Runnable onModel) {}

  @Test
  void callsInTurnDoWhatTheModelDoes() {
    for (int seed = 0; seed < SEEDS; seed++) {
      var random = new Random(seed);
      var client = new Client();
      var model = new PlainCatalog();
      for (int count = 0; count < STEPS; count++) {
        Step step =
            random.nextInt(8) == 0
                ? new Step(new Tick(60_000), () -> model.pass(1))
                : draw(random, client, model);
        client.run(step.command);
        step.onModel.run();
        model.pass(0);
        assertThat(client.catalog.<List<String>>inspect(PlainCatalog::describe))
            .as("seed %d, step %d: %s", seed, count, step.command)
            .isEqualTo(model.describe());
        assertThat(client.problems()).as("seed %d, step %d", seed, count).isEmpty();
      }
    }
  }

  @Test
  void aCommandThatComesAgainLaterChangesNothingThatClientsSet() {
    for (int seed = 0; seed < SEEDS; seed++) {
      var random = new Random(seed);
      var client = new Client();
      var sent = new ArrayList<Command<?>>();
      for (int count = 0; count < STEPS; count++) {
        sent.add(draw(random, client, new PlainCatalog()).command);
        client.run(sent.getLast());
        Command<?> again = sent.get(sent.size() - 1 - random.nextInt(Math.min(sent.size(), 25)));
        List<String> before = client.catalog.inspect(CommandHistoriesTest::setByClients);
        runUnlessRefused(client, again);
        assertThat(client.catalog.inspect(CommandHistoriesTest::setByClients))
            .as("seed %d, step %d: %s", seed, count, again)
            .isEqualTo(before);
        assertThat(client.problems()).as("seed %d, step %d", seed, count).isEmpty();
      }
    }
  }

  @Test
  void lossesAndLateCommandsLeaveTheRowsInAgreementAndNoFinalStatusChanged() {
    for (int seed = 0; seed < SEEDS; seed++) {
      var random = new Random(seed);
      var client = new Client();
      var onTheWay = new ArrayList<Command<?>>();
      var finals = new HashMap<String, Character>();
      for (int count = 0; count < 2 * STEPS; count++) {
        onTheWay.add(
            random.nextInt(6) == 0
                ? fault(random, client)
                : draw(random, client, new PlainCatalog()).command);
        while (!onTheWay.isEmpty() && random.nextInt(4) > 0) {
          runUnlessRefused(client, onTheWay.remove(random.nextInt(onTheWay.size())));
        }
        assertThat(client.problems()).as("seed %d, step %d", seed, count).isEmpty();
        for (CheckRow check : client.checks()) {
          for (int at = 0; at < check.statuses().length(); at++) {
            String verdict = check.id().runId() + check.id().name() + "/" + at;
            char letter = check.statuses().charAt(at);
            assertThat(finals.getOrDefault(verdict, letter)).as("seed %d", seed).isEqualTo(letter);
            if (Results.isFinal(letter)) {
              finals.put(verdict, letter);
            }
          }
        }
      }
    }
  }

  @Test
  void theRecountNoticesAnyDerivedRowThatIsMissing() {
    var client = new Client();
    client.run(client.upload("r", "logs", "b", SuiteChoice.of("s"), Map.of("k", "v")));
    client.run(client.publish(client.checks().getFirst(), "hr"));
    MemoryRows sound = new MemoryRows();
    sound.apply(client.catalog.inspect(rows -> rows.stream(Key.EMPTY, Key.EMPTY.end()).toList()));
    for (String table :
        List.of("file-replica", "file-use", "run-age", "run-tag", "queue", "total")) {
      MemoryRows damaged = sound.copy();
      Key prefix = Key.EMPTY.with(table);
      damaged.apply(List.of(new Row(sound.scan(prefix, prefix.end(), 1).getFirst().key(), null)));
      assertThat(Recount.problems(damaged)).as(table).isNotEmpty();
    }
  }

  static void runUnlessRefused(Client client, Command<?> command) {
    try {
      client.run(command);
    } catch (Refusal refusal) {
      assertThat(refusal.kind()).as(refusal.getMessage()).isEqualTo(Refusal.Kind.LATE);
    }
  }

  /** Presence, pins, tags, membership, rejections and the suite's meaning. */
  private static List<String> setByClients(Rows rows) {
    var lines = new ArrayList<String>();
    lines.add(SuiteTable.resolve(rows, "s").toString());
    RunTable.RUNS
        .values(rows)
        .forEach(
            run ->
                lines.add(
                    run.name() + run.id() + run.isPinned() + run.tags().values() + run.batches()));
    MemberTable.MEMBERS
        .scan(rows)
        .forEach(it -> lines.add("" + it.key() + it.value().tags().values()));
    Rejections.REJECTIONS.scan(rows).forEach(it -> lines.add(it.key().toString()));
    return lines;
  }

  /** Every copy of a file is gone. */
  public record Lose(String file) implements Command<Void> {
    @Override
    public Void apply(Transaction tx) {
      LostFiles.lose(tx, file);
      return null;
    }
  }

  static Command<?> fault(Random random, Client client) {
    String node = Client.NODES.get(random.nextInt(Client.NODES.size()));
    List<FileRow> files = client.catalog.inspect(rows -> FileTable.FILES.values(rows).toList());
    return switch (random.nextInt(files.isEmpty() ? 4 : 6)) {
      case 0 -> new Leave(node, 1);
      case 1 -> new Join(new NodeRow(node, 1, URI.create("http://" + node), "", true, 1, true));
      case 2 -> new Tick(60_000);
      case 3 ->
          new AskQuery(client.now(), "r" + random.nextInt(5), "q" + random.nextInt(3), 1 << 20);
      default -> new Lose(files.get(random.nextInt(files.size())).name());
    };
  }

  static Command<?> any(Random random, Client client) {
    return draw(random, client, new PlainCatalog()).command;
  }

  private static Step draw(Random random, Client client, PlainCatalog model) {
    String run = "r" + random.nextInt(5);
    String batch = "b" + random.nextInt(3);
    List<CheckRow> open =
        client.checks().stream().filter(it -> it.hasJob() && it.id().isSuite()).toList();
    int choice = random.nextInt(25);
    if (choice < 5 && !open.isEmpty()) {
      CheckRow check = open.get(random.nextInt(open.size()));
      String news = news(random, check.statuses());
      return new Step(
          client.publish(check, news),
          () -> model.publish(check.id().run(), check.id().name(), news));
    }
    boolean flag = random.nextBoolean();
    return switch (choice) {
      case 5 -> new Step(client.edit("text" + random.nextLong()), model::edit);
      case 6 -> new Step(client.reject(run, batch), () -> model.reject(run, batch));
      case 7, 8 -> new Step(new Pin(client.now(), run, flag), () -> model.pin(run, flag));
      case 9 -> new Step(new DeleteRun(client.now(), run), () -> model.delete(run));
      case 10, 11, 12 -> {
        OrderRow.Kind kind = OrderRow.Kind.values()[choice - 10];
        yield new Step(client.order(kind, batch), () -> model.order(kind, batch, _ -> true));
      }
      case 20, 21, 22 -> {
        OrderRow.Kind kind = OrderRow.Kind.values()[choice - 20];
        yield new Step(
            client.order(client.as(batch, run), kind, batch),
            () -> model.order(kind, batch, run::equals));
      }
      case 23 -> new Step(new AskCheck(client.now(), run, "s"), () -> model.ask(run));
      case 24 -> new Step(new CancelCheck(client.now(), run, "s"), () -> model.cancel(run));
      default -> {
        String logs = random.nextInt(5) == 0 ? "other" : "logs";
        String into = random.nextInt(5) == 0 ? null : batch;
        boolean checked = random.nextInt(4) > 0;
        Map<String, String> tags = flag ? Map.of("commit", "c" + random.nextInt(3)) : Map.of();
        yield new Step(
            client.upload(run, logs, into, checked ? SuiteChoice.of("s") : null, tags),
            () -> model.upload(run, logs, into, checked, tags));
      }
    };
  }

  private static String news(Random random, String before) {
    var news = new StringBuilder();
    before
        .chars()
        .forEach(
            was ->
                news.append(Results.isFinal(was) ? (char) was : "nnhr".charAt(random.nextInt(4))));
    return news.toString();
  }
}
