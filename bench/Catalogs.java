import io.cutcheck.previous.catalog.Catalog;
import io.cutcheck.previous.catalog.CheckEntry;
import io.cutcheck.previous.catalog.CheckId;
import io.cutcheck.previous.catalog.CheckRecord;
import io.cutcheck.previous.catalog.JobClaim;
import io.cutcheck.previous.catalog.JobOrigin;
import io.cutcheck.previous.catalog.RunEntry;
import io.cutcheck.previous.catalog.RunRecord;
import io.cutcheck.previous.catalog.RunTransaction;
import io.cutcheck.cluster.common.Blob;
import io.cutcheck.cluster.common.Clock;
import io.cutcheck.cluster.common.FreePorts;
import io.cutcheck.previous.coordination.Coordination;
import io.cutcheck.previous.coordination.CoordinationFlags;
import io.cutcheck.cluster.security.Credentials;
import java.io.IOException;
import java.lang.management.GarbageCollectorMXBean;
import java.lang.management.ManagementFactory;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Queue;
import java.util.concurrent.Callable;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BooleanSupplier;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/**
 * The catalog at the size of the largest cluster, on one Linux machine. The ZooKeeper servers are
 * real processes, each held to one core and the heap of a 4 GiB machine. The nodes are real
 * sessions with the real records and watches, all in this process, and neither store nor check
 * anything.
 *
 * <p>{@code java -Xmx8g -cp $JAR [-Dnodes=1000] [-Druns=280000] [-Dkeepers=5] [-Drates=70,300]
 * [-Dtls=true] [-DfirstCore=0] [-DkeeperJvm=FLAGS] bench/Catalogs.java EMPTY_FOLDER}
 */
final class Catalogs {
  private static final int NODES = Integer.getInteger("nodes", 1000);
  private static final int RUNS = Integer.getInteger("runs", 280_000);
  private static final int KEEPERS = Integer.getInteger("keepers", 5);
  private static final int NIGHT = 20_000;
  private static final int PHASE_SECONDS = 20;

  private final Path folder;
  private final int port = FreePorts.freeBlock(4 * KEEPERS);
  private final Process[] keepers = new Process[KEEPERS];
  private final List<Coordination> nodes = new ArrayList<>();
  private final List<Catalog> catalogs = new ArrayList<>();
  private final AtomicInteger uploads = new AtomicInteger();

  private Catalogs(Path folder) throws IOException {
    this.folder = Files.createDirectories(folder);
    if (Boolean.getBoolean("tls")) {
      Credentials.create(folder.resolve("credentials"), List.of());
    }
  }

  public static void main(String[] arguments) throws Exception {
    if (arguments.length > 1) {
      beKeeper(List.of(arguments));
    }
    try {
      new Catalogs(Path.of(arguments[0])).run();
    } catch (Exception e) {
      e.printStackTrace();
    }
    Runtime.getRuntime().halt(0); // The servers end with their standard input.
  }

  /**
   * Answers each line of input with: whether it is ready, whether it leads, and its collections.
   */
  private static void beKeeper(List<String> arguments) throws Exception {
    var flags = CoordinationFlags.parse(arguments.stream().skip(1).toArray(String[]::new));
    Coordination node = Coordination.start(flags.resolve(Path.of(arguments.getFirst()), 1));
    for (String line; (line = IO.readln()) != null; ) {
      long before = System.nanoTime();
      if (line.equals("collect")) {
        System.gc();
      }
      IO.println(
          "ready=%s leads=%s heap=%d MiB, in %.1f s; all collections %.1f s"
              .formatted(
                  node.ready(),
                  node.leadsEnsemble(),
                  ManagementFactory.getMemoryMXBean().getHeapMemoryUsage().getUsed() >> 20,
                  secondsSince(before),
                  ManagementFactory.getGarbageCollectorMXBeans().stream()
                          .mapToLong(GarbageCollectorMXBean::getCollectionTime)
                          .sum()
                      / 1e3));
    }
    Runtime.getRuntime().halt(0);
  }

  private void run() throws Exception {
    IntStream.range(0, KEEPERS).forEach(this::startKeeper);
    Coordination filler = join("filler");
    await(filler::ready);
    phase("fill with " + RUNS + " runs", () -> fill(new Catalog(filler.tree(), Clock.SYSTEM)));
    phase(NODES + " nodes start at once", this::startNodes);
    phase("idle", () -> night(0));
    for (String rate : System.getProperty("rates", "70,300").split(",")) {
      phase(rate + " runs a second", () -> night(Integer.parseInt(rate)));
    }
    int leader = leader();
    phase("70 a second, the leader killed", () -> during(() -> killAndAwaitDeparture(leader)));
    phase("70 a second, it returns", () -> during(() -> restart(leader)));
    IO.println("the leader, after a full collection: " + ask(leader(), "collect"));
    phase("all servers killed", this::restartAll);
  }

  /**
   * Prints what a step says, its time, the busiest server's CPU, and how many sessions it broke.
   */
  private void phase(String name, Callable<String> step) throws Exception {
    List<Long> sessions = nodes.stream().map(node -> node.self().incarnation()).toList();
    List<Process> processes = List.of(keepers);
    List<Duration> before = processes.stream().map(Catalogs::cpu).toList();
    long start = System.nanoTime();
    String said = step.call();
    double seconds = secondsSince(start);
    long cpuMillis =
        IntStream.range(0, KEEPERS)
            .mapToLong(k -> cpu(processes.get(k)).minus(before.get(k)).toMillis())
            .max()
            .orElseThrow();
    long lost =
        IntStream.range(0, sessions.size())
            .filter(
                n -> !nodes.get(n).ready() || nodes.get(n).self().incarnation() != sessions.get(n))
            .count();
    System.out.printf(
        "%-32s %5.1f s, server at %3.0f%%, %d sessions lost. %s%n",
        name, seconds, Math.max(0, cpuMillis) / 10.0 / seconds, lost, said);
  }

  private String fill(Catalog catalog) throws Exception {
    catalog.open();
    for (int from = 0; from < RUNS; from += 100) {
      List<String> names = IntStream.range(from, from + 100).mapToObj(Catalogs::runName).toList();
      List<RunTransaction> changes = new ArrayList<>();
      for (RunEntry run : catalog.runs().readAll(names)) {
        CheckId check = new CheckId(run.name(), "nightly");
        changes.add(
            catalog.change(run).put(record("night-" + from / NIGHT)).add(check, finished()));
      }
      RunTransaction.commitTogether(changes);
    }
    uploads.set(RUNS);
    return catalog.runs().count() + " are there";
  }

  private String startNodes() throws Exception {
    try (ExecutorService starters = Executors.newFixedThreadPool(8)) {
      for (var node :
          starters.invokeAll(
              IntStream.range(0, NODES)
                  .<Callable<Coordination>>mapToObj(n -> () -> join(nodeName(n)))
                  .toList())) {
        nodes.add(node.get());
      }
    }
    await(
        () ->
            nodes.stream().allMatch(n -> n.ready() && n.members().list().size() > NODES + KEEPERS));
    for (Coordination node : nodes) {
      Catalog catalog = new Catalog(node.tree(), Clock.SYSTEM);
      catalog.queues().open(node.self().id());
      catalog.queues().watch(node.self().id(), _ -> {}, () -> {});
      catalogs.add(catalog);
    }
    return "each sees all";
  }

  /** Runs arrive at a fixed rate, whether or not the earlier ones are done. */
  private String night(int rate) throws Exception {
    Queue<Double> waits = new ConcurrentLinkedQueue<>();
    List<Double> summaries = new ArrayList<>();
    long start = System.nanoTime();
    try (ExecutorService clients = Executors.newVirtualThreadPerTaskExecutor()) {
      clients.submit(() -> antiEntropyScan(start));
      clients.submit(() -> summarise(start, summaries));
      for (int run = 0; run < rate * PHASE_SECONDS; run++) {
        long due = start + run * 1_000_000_000L / rate;
        LockSupport.parkNanos(due - System.nanoTime());
        clients.submit(() -> oneRun() && waits.add(secondsSince(due)));
      }
    }
    List<Double> sorted = waits.stream().sorted().toList();
    String summary =
        "summary of a night " + summaries.stream().map("%.1f"::formatted).toList() + " s";
    return sorted.isEmpty()
        ? summary
        : "%d of %d runs; their calls take %.3f s, slowest 1%% %.2f s; %s"
            .formatted(
                sorted.size(),
                rate * PHASE_SECONDS,
                sorted.get(sorted.size() / 2),
                sorted.get(sorted.size() * 99 / 100),
                summary);
  }

  /**
   * What one run asks of the catalog: upload, start of its check, verdicts, and the client's read.
   */
  private boolean oneRun() throws Exception {
    int node = ThreadLocalRandom.current().nextInt(NODES);
    Catalog catalog = catalogs.get(node);
    CheckId id = new CheckId(runName(uploads.getAndIncrement()), "nightly");
    JobClaim claim = new JobClaim(nodeName(node), JobOrigin.values()[0], 0, null);
    catalog.catchUp();
    catalog.clock().now();
    for (RunEntry run; !(run = catalog.runs().read(id.run())).exists(); ) {
      catalog.change(run).put(record("tonight")).add(id, CheckRecord.pending(null, claim)).commit();
    }
    for (CheckRecord next :
        List.of(CheckRecord.pending(null, claim.withAttempts(1, null)), finished())) {
      RunEntry run = catalog.runs().read(id.run());
      CheckEntry check = catalog.checks().read(id).orElseThrow();
      catalog.change(run).update(check, next).commit();
    }
    Catalog reader = anyCatalog();
    reader.catchUp();
    return reader.checks().read(id).orElseThrow().record().finished();
  }

  /** Once a second some node compares all its copies with their records, and 200 sample one run. */
  private Void antiEntropyScan(long start) throws Exception {
    for (int second = 1; secondsSince(start) < PHASE_SECONDS; second++) {
      anyCatalog().runs().readAll(anyRuns(3 * RUNS / NODES));
      try (ExecutorService samples = Executors.newVirtualThreadPerTaskExecutor()) {
        for (String name : anyRuns(NODES / 5)) {
          Catalog catalog = anyCatalog();
          samples.submit(() -> catalog.runs().files(catalog.runs().read(name)));
        }
      }
      LockSupport.parkNanos(start + second * 1_000_000_000L - System.nanoTime());
    }
    return null;
  }

  private Void summarise(long start, List<Double> seconds) throws Exception {
    while (secondsSince(start) < PHASE_SECONDS) {
      long before = System.nanoTime();
      Catalog catalog = anyCatalog();
      catalog.catchUp();
      List<CheckId> checks =
          catalog.batches().runs("night-0").stream()
              .map(run -> new CheckId(run, "nightly"))
              .toList();
      if (catalog.checks().readAll(checks).stream().flatMap(Optional::stream).count()
          == Math.min(RUNS, NIGHT)) {
        seconds.add(secondsSince(before));
      }
      Thread.sleep(Duration.ofSeconds(5));
    }
    return null;
  }

  private String during(Callable<String> fault) throws Exception {
    try (ExecutorService load = Executors.newSingleThreadExecutor()) {
      var night = load.submit(() -> night(70));
      Thread.sleep(Duration.ofSeconds(2));
      return fault.call() + "; " + night.get();
    }
  }

  private String killAndAwaitDeparture(int keeper) throws InterruptedException {
    long start = System.nanoTime();
    keepers[keeper].destroyForcibly().waitFor();
    await(
        () ->
            nodes.stream()
                .allMatch(
                    n ->
                        n.members().list().stream()
                            .noneMatch(m -> m.id().equals("keeper-" + keeper))));
    return "all know after %.1f s".formatted(secondsSince(start));
  }

  private String restart(int keeper) throws InterruptedException {
    long start = System.nanoTime();
    startKeeper(keeper);
    await(() -> ask(keeper, "").contains("ready=true"));
    return "ready after %.1f s".formatted(secondsSince(start));
  }

  private String restartAll() throws InterruptedException {
    List.of(keepers).forEach(keeper -> keeper.destroyForcibly().onExit().join());
    IntStream.range(0, KEEPERS).forEach(this::startKeeper);
    long start = System.nanoTime();
    leader();
    double elected = secondsSince(start);
    await(() -> nodes.stream().allMatch(Coordination::ready));
    return "a leader after %.1f s, and then every node is ready again".formatted(elected);
  }

  private void startKeeper(int index) {
    List<String> command =
        new ArrayList<>(
            List.of("taskset", "-c", "" + (Integer.getInteger("firstCore", 0) + index)));
    command.addAll(List.of(ProcessHandle.current().info().command().orElseThrow(), "-Xmx2800m"));
    command.addAll(List.of(System.getProperty("keeperJvm", "-XX:-UsePerfData").split(" ")));
    command.addAll(
        List.of(
            "-cp",
            System.getProperty("java.class.path"),
            System.getProperty("jdk.launcher.sourcefile")));
    command.add(folder.resolve("keeper-" + index).toString());
    command.addAll(flags("--id=keeper-" + index, "--keeper-port=" + (port + 4 * index)));
    try {
      var log = ProcessBuilder.Redirect.appendTo(folder.resolve(index + ".log").toFile());
      keepers[index] = new ProcessBuilder(command).redirectError(log).start();
    } catch (IOException e) {
      throw new IllegalStateException(e);
    }
  }

  private Coordination join(String id) throws IOException {
    var flags = CoordinationFlags.parse(flags("--id=" + id, "--no-keeper").toArray(String[]::new));
    return Coordination.start(flags.resolve(folder, 7070));
  }

  private List<String> flags(String... own) {
    List<String> flags = new ArrayList<>(List.of(own));
    flags.add(
        IntStream.range(0, KEEPERS)
            .mapToObj(k -> "127.0.0.1:" + (port + 4 * k))
            .collect(Collectors.joining(",", "--keepers=", "")));
    if (Boolean.getBoolean("tls")) {
      flags.add("--credentials=" + folder.resolve("credentials"));
    }
    return flags;
  }

  private int leader() throws InterruptedException {
    AtomicInteger next = new AtomicInteger();
    await(() -> ask(next.updateAndGet(k -> (k + 1) % KEEPERS), "").contains("leads=true"));
    return next.get();
  }

  private String ask(int keeper, String line) {
    try {
      keepers[keeper].outputWriter().append(line + "\n").flush();
      return keepers[keeper].inputReader().readLine();
    } catch (IOException e) {
      throw new IllegalStateException(e);
    }
  }

  private Catalog anyCatalog() {
    return catalogs.get(ThreadLocalRandom.current().nextInt(NODES));
  }

  private static List<String> anyRuns(int count) {
    return ThreadLocalRandom.current().ints(count, 0, RUNS).mapToObj(Catalogs::runName).toList();
  }

  private static RunRecord record(String batch) {
    var random = ThreadLocalRandom.current();
    List<String> replicas = random.ints(3, 0, NODES).mapToObj(Catalogs::nodeName).toList();
    return new RunRecord(
        blob(),
        replicas,
        List.of(batch),
        512,
        2_000_000,
        1L << 28,
        true,
        "" + Instant.now(),
        1L << 30,
        random.nextLong());
  }

  private static CheckRecord finished() {
    return new CheckRecord(null, null, blob(), "hn".repeat(16), false);
  }

  private static Blob blob() {
    return new Blob(
        "%016x".formatted(ThreadLocalRandom.current().nextLong()).repeat(4), 27_000_000);
  }

  private static String runName(int index) {
    return "chaos-%02d-seed-%06d".formatted(index / NIGHT, index);
  }

  private static String nodeName(int index) {
    return "worker-%04d:7070".formatted(index);
  }

  private static Duration cpu(Process process) {
    return process.info().totalCpuDuration().orElse(Duration.ZERO);
  }

  private static double secondsSince(long nanos) {
    return (System.nanoTime() - nanos) / 1e9;
  }

  private static void await(BooleanSupplier condition) throws InterruptedException {
    long start = System.nanoTime();
    while (!condition.getAsBoolean()) {
      if (secondsSince(start) > 180) {
        throw new IllegalStateException("gave up after three minutes");
      }
      Thread.sleep(100);
    }
  }
}
