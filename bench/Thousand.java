import module java.base;

import io.cutcheck.cluster.client.ClusterClient;
import io.cutcheck.cluster.coordination.CoordinationFlags;
import io.cutcheck.cluster.security.Credentials;
import io.cutcheck.cluster.security.Role;
import io.cutcheck.query.Report;
import io.cutcheck.query.Status;

/**
 * Loads three real keepers, each on one core and with TLS, as a large cluster would. All other
 * nodes are {@link LightNode}s in this process. It needs Linux, seven cores and 10 GB.
 *
 * <pre>
 * taskset -c 3-6 java -Xmx5g -cp "$JAR" bench/Thousand.java ./cutcheck 0,1,2 FOLDER /dev/shm/FOLDER 1000 STEP...
 * </pre>
 *
 * The keepers' data goes into the first folder, and that of the others into the second. A STEP is
 * {@code idle:SECONDS}; {@code restart}, which kills all keepers; or {@code
 * night:RUNS:SECONDS:VICTIM}, where {@code catalog} or {@code zookeeper} freezes that leader in the
 * middle, and {@code none} nobody. Every verdict is checked.
 */
class Thousand {
  static final int PORT = Integer.getInteger("port", 28000);
  static final Duration BETWEEN_STARTS = Duration.ofMillis(Integer.getInteger("starts", 50));
  static final int QUESTIONS = 49;
  static final String KEEPERS = Stream.of(10, 14, 18).map(it -> "127.0.0.1:" + (PORT + it)).collect(Collectors.joining(","));

  final Process[] keepers = new Process[3];
  final List<LightNode> nodes = new CopyOnWriteArrayList<>();
  final LightNetwork network = new LightNetwork();
  final Queue<Double> recentWaits = new ConcurrentLinkedQueue<>();
  final long startedAt = System.nanoTime();
  String launcher;
  String[] cores;
  Path folder;
  Credentials credentials;

  interface Task {
    void run(int number) throws Exception;
  }

  void main(String[] arguments) throws Exception {
    System.setProperty("http.keepAlive.time.server", "25");
    System.setProperty("http.maxConnections", "32");
    System.getProperties().putIfAbsent("org.slf4j.simpleLogger.log.io.cutcheck", "warn");
    launcher = arguments[0];
    cores = arguments[1].split(",");
    folder = Path.of(arguments[2]);
    credentials = Credentials.create(folder.resolve("credentials"), List.of());
    Runtime.getRuntime().addShutdownHook(new Thread(() -> ProcessHandle.current().children().forEach(ProcessHandle::destroyForcibly)));
    sideBySide(keepers.length, this::startKeeper);
    Thread.ofPlatform().daemon().start(this::report);
    try (var admin = new ClusterClient(List.of(URI.create("https://127.0.0.1:" + PORT)), credentials.token(Role.ADMIN), credentials.tls(), Duration.ofMinutes(5))) {
      admin.init();
    }
    timed("all have joined", () -> sideBySide(Integer.parseInt(arguments[4]) - keepers.length, i -> {
      Thread.sleep(BETWEEN_STARTS.multipliedBy(i));
      Path data = Files.createDirectories(Path.of(arguments[3], "n" + i));
      var flags = CoordinationFlags.parse("--host=127.1.%d.%d".formatted(i / 250, 1 + i % 250), "--no-keeper", "--keepers=" + KEEPERS, "--credentials=" + folder.resolve("credentials"));
      var node = new LightNode(data, flags.resolve(data, PORT), network);
      nodes.add(node);
      node.join();
    }));
    String suite = IntStream.range(0, QUESTIONS).mapToObj("[q%1$d]\nquery = 'possibly sum(p.x for p in procs) == %1$d'\n"::formatted).collect(Collectors.joining());
    timed("the suite is stored", () -> { client(0).putSuite("suite", suite); return null; });
    for (String step : List.of(arguments).subList(5, arguments.length)) {
      String[] words = step.split(":");
      List<Long> before = sessions();
      timed(step, () -> switch (words[0]) {
        case "night" -> night(Integer.parseInt(words[1]), Integer.parseInt(words[2]), words[3]);
        case "restart" -> restart();
        default -> sideBySide(1, _ -> Thread.sleep(1000L * Integer.parseInt(words[1])));
      });
      IO.println(sessions().stream().filter(it -> !before.contains(it)).count() + " sessions were lost");
    }
    System.exit(0);
  }

  void startKeeper(int at) throws IOException, InterruptedException {
    if (keepers[at] != null) {
      keepers[at].destroyForcibly().waitFor();
    }
    var command = new ProcessBuilder("taskset", "-c", cores[at], launcher, "node", "--id=k" + at, "--data=" + folder.resolve("k" + at), "--host=127.0.0.1",
        "--port=" + (PORT + at), "--keeper-port=" + (PORT + 10 + 4 * at), "--keepers=" + KEEPERS, "--credentials=" + folder.resolve("credentials"));
    command.environment().put("JAVA_OPTS", "-Xmx2400m");
    keepers[at] = command.redirectErrorStream(true).redirectOutput(ProcessBuilder.Redirect.appendTo(folder.resolve("k" + at + ".log").toFile())).start();
  }

  Void restart() throws Exception {
    sideBySide(keepers.length, this::startKeeper);
    return sideBySide(nodes.size(), i -> persist(() -> nodes.get(i).log.catalog().barrier()));
  }

  Void night(int runs, int seconds, String victim) throws Exception {
    Files.writeString(folder.resolve("a.jsonl"), "{\"init\":{\"x\":3}}\n{\"seq\":1,\"set\":{\"x\":7}}\n{\"end\":1}\n");
    byte[] tar = new ProcessBuilder("tar", "-b1", "-cC", folder.toString(), "a.jsonl").start().getInputStream().readAllBytes();
    double start = now();
    var waits = new double[runs];
    var frozen = new FutureTask<>(() -> freeze(victim, seconds / 2));
    Thread.ofPlatform().start(frozen);
    sideBySide(runs, run -> {
      double due = start + (double) run * seconds / runs;
      Thread.sleep(Math.max(0, (long) (1000 * (due - now()))));
      String name = "run-%.0f-%d".formatted(start, run);
      Report report = persist(() -> nodes.get(ThreadLocalRandom.current().nextInt(nodes.size())).check(name, tar));
      for (int at = 0; at < QUESTIONS; at++) {
        if (report.verdicts().get(at).status() != (at == 3 || at == 7 ? Status.HELD : Status.NEVER_HELD)) {
          throw new AssertionError(name + " has " + report.verdicts().get(at));
        }
      }
      waits[run] = now() - due;
      recentWaits.add(waits[run]);
    });
    IO.println("all verdicts are right. Waits: " + describe(waits));
    if (frozen.get() >= 0) {
      startKeeper(frozen.get());
    }
    return null;
  }

  int freeze(String victim, int afterSeconds) throws Exception {
    Thread.sleep(1000L * afterSeconds);
    for (int at = 0; at < keepers.length && !victim.equals("none"); at++) {
      var status = nodes.getFirst().statusOf("k" + at);
      if (victim.equals("catalog") ? status.catalogLeader() : status.leader()) {
        new ProcessBuilder("kill", "-STOP", "" + keepers[at].pid()).start().waitFor();
        IO.println("%.0f s: k%d is frozen".formatted(now(), at));
        return at;
      }
    }
    return -1;
  }

  /** Every ten seconds: each process's share of a core, the waits, and the calls to keepers. */
  void report() {
    var used = new HashMap<ProcessHandle, Duration>();
    for (double last = now(); ; last = now()) {
      LockSupport.parkNanos(10_000_000_000L);
      double seconds = now() - last;
      var line = new StringBuilder("%.0f s: CPU".formatted(now()));
      for (ProcessHandle process : Stream.concat(Stream.of(keepers).map(Process::toHandle), Stream.of(ProcessHandle.current())).toList()) {
        Duration total = process.info().totalCpuDuration().orElse(Duration.ZERO);
        line.append(" %.0f%%".formatted(total.minus(used.getOrDefault(process, Duration.ZERO)).toMillis() / seconds / 10));
        used.put(process, total);
      }
      line.append("; %d ready".formatted(nodes.stream().filter(LightNode::isReady).count()));
      nodes.stream().limit(1).map(node -> node.log.status()).forEach(log -> line.append("; %s at %d".formatted(log.leader(), log.position())));
      line.append("; " + describe(Stream.generate(recentWaits::poll).takeWhile(Objects::nonNull).mapToDouble(it -> it).toArray()));
      var calls = new HashMap<String, Long>();
      network.toKeepers.forEach((kind, count) -> calls.put(kind, Math.round(count.sumThenReset() / seconds)));
      line.append("; %d calls a second: ".formatted(calls.values().stream().mapToLong(it -> it).sum()));
      IO.println(line.append(calls.entrySet().stream().sorted(Map.Entry.<String, Long>comparingByValue().reversed()).limit(Integer.getInteger("kinds", 4)).toList()));
    }
  }

  static String describe(double[] waits) {
    Arrays.sort(waits);
    return waits.length == 0 ? "no runs" : "%d runs, median %.1f s, slowest 1%% %.1f s, longest %.1f s".formatted(waits.length, waits[waits.length / 2], waits[(int) (0.99 * waits.length)], waits[waits.length - 1]);
  }

  List<Long> sessions() {
    return nodes.stream().map(node -> node.coordination.self().incarnation()).toList();
  }

  ClusterClient client(int keeper) {
    return new ClusterClient(List.of(URI.create("https://127.0.0.1:" + (PORT + keeper))), credentials.token(Role.WRITE), credentials.tls(), Duration.ofMinutes(5));
  }

  void timed(String what, Callable<?> work) throws Exception {
    double start = now();
    work.call();
    IO.println("%s, after %.1f s".formatted(what, now() - start));
  }

  static <T> T persist(Callable<T> call) throws Exception {
    while (true) {
      try {
        return call.call();
      } catch (IOException _) {
        Thread.sleep(1000);
      }
    }
  }

  static Void sideBySide(int count, Task task) throws Exception {
    try (var threads = Executors.newVirtualThreadPerTaskExecutor()) {
      for (var done : IntStream.range(0, count).mapToObj(i -> threads.submit(() -> { task.run(i); return null; })).toList()) {
        done.get();
      }
    }
    return null;
  }

  double now() {
    return (System.nanoTime() - startedAt) / 1e9;
  }
}
