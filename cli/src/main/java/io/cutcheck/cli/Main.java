package io.cutcheck.cli;

import static java.nio.charset.StandardCharsets.UTF_8;
import static picocli.CommandLine.Model.UsageMessageSpec.SECTION_KEY_COMMAND_LIST;

import io.cutcheck.cli.admin.ClusterCommand;
import io.cutcheck.cli.admin.HookCommand;
import io.cutcheck.cli.admin.TokenCommand;
import io.cutcheck.cli.admin.TrailCommand;
import io.cutcheck.cli.check.BundleCommand;
import io.cutcheck.cli.check.CheckCommand;
import io.cutcheck.cli.check.CutsCommand;
import io.cutcheck.cli.check.ExplainCommand;
import io.cutcheck.cli.check.InspectCommand;
import io.cutcheck.cli.check.SelectCommand;
import io.cutcheck.cli.check.TestCommand;
import io.cutcheck.cli.check.VerifyCommand;
import io.cutcheck.cli.gate.DigestCommand;
import io.cutcheck.cli.gate.IssuesCommand;
import io.cutcheck.cli.output.ResultOptions;
import io.cutcheck.cli.runs.ConvertCommand;
import io.cutcheck.cli.runs.GenerateCommand;
import io.cutcheck.cli.runs.ImportCommand;
import io.cutcheck.cli.server.NodeCommand;
import io.cutcheck.cli.server.ViewCommand;
import io.cutcheck.cli.server.WorkerCommand;
import io.cutcheck.cli.stored.CancelCommand;
import io.cutcheck.cli.stored.CompareCommand;
import io.cutcheck.cli.stored.DeleteCommand;
import io.cutcheck.cli.stored.ExportCommand;
import io.cutcheck.cli.stored.GetCommand;
import io.cutcheck.cli.stored.ListCommand;
import io.cutcheck.cli.stored.PinCommand;
import io.cutcheck.cli.stored.RecheckCommand;
import io.cutcheck.cli.submit.LoadTestCommand;
import io.cutcheck.cli.submit.SubmitCommand;
import io.cutcheck.query.Report;
import java.io.FileDescriptor;
import java.io.FileOutputStream;
import java.io.IOException;
import java.io.PrintWriter;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import picocli.AutoComplete;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Help;
import picocli.CommandLine.Option;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.ScopeType;

/** The program: picks the subcommand, and turns every way of failing into its exit code. */
@Command(
    name = "cutcheck",
    version = "cutcheck " + Report.ENGINE,
    description = "Decides what could, or must, have held in a distributed run, from its logs.",
    commandListHeading = "",
    footerHeading = "%nExamples:%n",
    footer = {
      "  cutcheck demo",
      "  cutcheck check logs/ --query 'possibly count(p.leader for p in procs) >= 2'",
      "  cutcheck check night/* --suite suite.toml --json",
      "",
      "Exit codes: 0 all as expected; 1 a verdict differs from its expect; 2 bad usage,",
      "rejected logs or an invalid query; 3 incomplete; 4 the tool or cluster failed."
    })
public final class Main {
  /**
   * Commands under one heading of the help. Each has a {@link Command} and returns its exit code.
   */
  private record CommandGroup(String heading, List<Class<?>> commands) {}

  private static final List<CommandGroup> GROUPS =
      List.of(
          new CommandGroup(
              "Check runs on this machine",
              List.of(
                  DemoCommand.class,
                  InspectCommand.class,
                  CheckCommand.class,
                  SelectCommand.class,
                  ViewCommand.class,
                  ExplainCommand.class,
                  TestCommand.class,
                  BundleCommand.class,
                  CutsCommand.class,
                  VerifyCommand.class)),
          new CommandGroup(
              "Make runs",
              List.of(GenerateCommand.class, ImportCommand.class, ConvertCommand.class)),
          new CommandGroup(
              "Use a cluster",
              List.of(
                  SubmitCommand.class,
                  DigestCommand.class,
                  IssuesCommand.class,
                  CompareCommand.class,
                  ExportCommand.class,
                  RecheckCommand.class,
                  ListCommand.class,
                  GetCommand.class,
                  CancelCommand.class,
                  PinCommand.class,
                  DeleteCommand.class)),
          new CommandGroup(
              "Operate a cluster",
              List.of(
                  NodeCommand.class,
                  WorkerCommand.class,
                  ClusterCommand.class,
                  TokenCommand.class,
                  HookCommand.class,
                  TrailCommand.class,
                  LoadTestCommand.class)),
          new CommandGroup("Set up the shell", List.of(Completion.class)));

  @Option(
      names = {"-h", "--help"},
      usageHelp = true,
      scope = ScopeType.INHERIT,
      description = "Show this help.")
  private boolean help;

  @Option(names = "--version", versionHelp = true, description = "Show the engine's version.")
  private boolean version;

  private Main() {}

  public static void main(String[] arguments) {
    // Some languages have digits and capitals of their own, which would get into reports and names.
    Locale.setDefault(Locale.ROOT);
    PrintWriter out = new PrintWriter(new FileOutputStream(FileDescriptor.out), true, UTF_8);
    PrintWriter err = new PrintWriter(new FileOutputStream(FileDescriptor.err), true, UTF_8);
    int exit = ExitCode.FAILED.number();
    try {
      LauncherParent.haltOnceItIsKilled();
      exit = run(out, err, arguments);
    } finally {
      // Also if reporting a failure fails: the JVM's own code for that, 1, would mean a verdict.
      System.exit(LauncherParent.exitCode(exit));
    }
  }

  /** Runs one command line, and returns its exit code. Only results go to {@code out}. */
  static int run(PrintWriter out, PrintWriter err, String... words) {
    String[] arguments = words.clone();
    if (arguments.length > 0 && arguments[0].equals("night")) {
      arguments[0] = nameOf(LoadTestCommand.class); // Its name in 1.0.
    }
    int exit;
    try {
      ResultOptions.voidOldFiles(arguments);
      ArgumentEncoding.requireIntact(arguments);
      exit =
          commandLine(arguments)
              .setOut(out)
              .setErr(err)
              .setExpandAtFiles(false)
              .setCaseInsensitiveEnumValuesAllowed(true)
              .setParameterExceptionHandler((e, _) -> refuse(e, err))
              .setExecutionExceptionHandler((e, _, _) -> FailureReporter.report(e, err))
              .execute(arguments);
    } catch (IOException | RuntimeException | Error e) {
      exit = FailureReporter.report(e, err);
    }
    if (out.checkError()) {
      err.println("cutcheck: could not write the results");
      exit = ExitCode.FAILED.number();
    }
    err.flush();
    return exit;
  }

  /** Reflecting on a command is slow, so where the arguments name one, the others are left out. */
  private static CommandLine commandLine(String... arguments) {
    List<Class<?>> all = GROUPS.stream().flatMap(group -> group.commands().stream()).toList();
    List<Class<?>> named =
        all.stream()
            .filter(type -> arguments.length > 0 && nameOf(type).equals(arguments[0]))
            .toList();
    CommandLine line = new CommandLine(new Main());
    (named.isEmpty() ? all : named).forEach(line::addSubcommand);
    line.getHelpSectionMap().put(SECTION_KEY_COMMAND_LIST, Main::listInGroups);
    return line;
  }

  private static String listInGroups(Help help) {
    var text = new StringBuilder();
    for (CommandGroup group : GROUPS) {
      var commands = new LinkedHashMap<String, Help>();
      group.commands().stream()
          .map(Main::nameOf)
          .filter(help.subcommands()::containsKey)
          .forEach(name -> commands.put(name, help.subcommands().get(name)));
      text.append("%n%s:%n".formatted(group.heading())).append(help.commandList(commands));
    }
    return text.toString();
  }

  private static String nameOf(Class<?> command) {
    return command.getAnnotation(Command.class).name();
  }

  private static int refuse(ParameterException e, PrintWriter err) {
    CommandLine line = e.getCommandLine();
    if (!line.getSubcommands().isEmpty() && e.getMessage().startsWith("Missing required sub")) {
      line.usage(err);
    } else {
      err.println("cutcheck: " + e.getMessage());
      CommandLine.UnmatchedArgumentException.printSuggestions(e, err);
      err.println("See: " + line.getCommandSpec().qualifiedName() + " --help");
    }
    return ExitCode.INVALID.number();
  }

  @Command(
      name = "completion",
      description = "Print a completion script for bash or zsh.",
      footer = "%nExample:%n  source <(cutcheck completion)")
  static final class Completion implements Runnable {
    @CommandLine.Spec private CommandLine.Model.CommandSpec spec;

    @Override
    public void run() {
      spec.commandLine().getOut().print(AutoComplete.bash("cutcheck", commandLine()));
    }
  }
}
