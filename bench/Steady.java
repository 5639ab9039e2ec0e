import module java.base;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.cutcheck.cluster.client.ClusterClient;
import io.cutcheck.cluster.client.UploadOptions;
import io.cutcheck.cluster.client.UploadResult;
import io.cutcheck.trace.IgnoredFiles;
import io.cutcheck.cluster.security.Tls;
import io.cutcheck.trace.IgnoredFiles;

/**
 * Keeps a running cluster under a steady load of any runs, through the real client, and compares
 * every report with a local one. Faults are for the operator to inject meanwhile.
 *
 * <pre>
 * for run in *.tar; do cutcheck check $run --suite suite.toml --json > $run.json; done
 * java -cp "$JAR" bench/Steady.java URL,URL... CREDENTIALS suite.toml MODE *.tar
 * </pre>
 *
 * MODE is {@code open:RUNS:SECONDS} to keep so many runs open, {@code rate:RUNS_A_SECOND:SECONDS},
 * {@code all:AT_ONCE:RUNS} to have so many runs decided as soon as may be,
 * or {@code store:AT_ONCE:RUNS} to fill the cluster with unchecked runs. Checked runs are deleted
 * again, but for a night: with {@code all}, or {@code night} for {@code rate}, all clients keep theirs in one batch.
 * For each it prints {@code run DUE WAIT ACKNOWLEDGED NAME}: the Unix time at which it was due,
 * and the seconds from then to its final report and to its acknowledgement. Except in a night, whose many clients
 * would each ask every node, every few seconds it prints
 * {@code cluster TIME NODES RUNS_SHORT_OF_COPIES}, and last a summary. bench/fault-waits.py reads that.
 */
class Steady {
  static final ObjectMapper JSON = new ObjectMapper();

  static final int STEADY_SECONDS = 300;

  record Result(double due, double finished) {}

  final String client = "steady-%x".formatted(new Random().nextLong());
  final AtomicInteger numbers = new AtomicInteger();
  final AtomicInteger begun = new AtomicInteger();
  final Queue<Result> results = new ConcurrentLinkedQueue<>();
  String batch = client;
  ClusterClient cluster;
  List<Path> tars;

  void main(String[] arguments) throws Exception {
    batch = arguments[3].matches("(night|all):.*") ? "night" : client;
    Path credentials = Path.of(arguments[1]);
    cluster =
        new ClusterClient(
            Stream.of(arguments[0].split(",")).map(URI::create).toList(),
            Files.readString(credentials.resolve("write.token")).strip(),
            Tls.trusting(credentials.resolve("ca.pem")),
            Duration.ofMinutes(2));
    cluster.putSuite(batch, Files.readString(Path.of(arguments[2])));
    if (batch.equals(client)) {
      Thread.startVirtualThread(this::watchCopies);
    }
    tars = Stream.of(arguments).skip(4).map(Path::of).toList();
    String[] mode = arguments[3].replace("night", "rate").split(":");
    double amount = Double.parseDouble(mode[1]);
    int length = Integer.parseInt(mode[2]);
    double start = now();
    var work = new ArrayList<Callable<Void>>();
    for (int i = 0; i < (mode[0].equals("rate") ? amount * length : amount); i++) {
      double due = start + i / amount;
      work.add(
          switch (mode[0]) {
            case "rate" -> () -> decide(due);
            case "open" -> () -> decideUntil(start + length);
            case "all" -> () -> decideAll(length);
            default -> () -> store(length);
          });
    }
    try (var threads = Executors.newVirtualThreadPerTaskExecutor()) {
      for (Future<Void> done : threads.invokeAll(work)) {
        done.get();
      }
    }
    if (mode[0].equals("all")) {
      summarize(start, now());
    } else {
      summarize(start + Math.max(length / 4.0, length - STEADY_SECONDS), start + length);
    }
  }

  Void store(int runs) throws Exception {
    for (int number; (number = numbers.getAndIncrement()) < runs; ) {
      upload(number, null);
    }
    return null;
  }

  Void decideAll(int runs) throws Exception {
    while (begun.getAndIncrement() < runs) {
      decide(now());
    }
    return null;
  }

  Void decideUntil(double end) throws Exception {
    while (now() < end) {
      decide(now());
    }
    return null;
  }

  /** Says at once if it fails, since the operator may stop the load before its end. */
  Void decide(double due) throws Exception {
    Thread.sleep(Math.max(0, (long) (1000 * (due - now()))));
    try {
      return checkAndCompare(due);
    } catch (Exception | AssertionError e) {
      System.out.printf("failed %.1f %s%n", due, e);
      throw e;
    }
  }

  Void checkAndCompare(double due) throws Exception {
    int number = numbers.getAndIncrement();
    String run = upload(number, batch);
    double acknowledged = now();
    JsonNode report = cluster.awaitReport(run, batch, false);
    results.add(new Result(due, now()));
    System.out.printf("run %.1f %.1f %.1f %s%n", due, now() - due, acknowledged - due, run);
    JsonNode local = JSON.readTree(new File(tars.get(number % tars.size()) + ".json"));
    if (!verdicts(report).equals(verdicts(local))) {
      throw new AssertionError("the report of " + run + " differs from the local one");
    }
    if (batch.equals(client)) {
      cluster.delete(run);
    }
    return null;
  }

  String upload(int number, String against) throws Exception {
    String run = client + "-" + number;
    var options = new UploadOptions(against, batch, Map.of(), false, IgnoredFiles.NONE);
    // A file that a batch has had under another name is parsed before it is taken, which no real night pays for.
    Path tar = tars.get(number % tars.size());
    Path own = Files.createLink(tar.resolveSibling(run + ".tar"), tar);
    UploadResult result;
    try {
      result = cluster.store(run, own, options);
    } finally {
      Files.delete(own);
    }
    if (!(result instanceof UploadResult.Stored)) {
      throw new AssertionError(run + ": " + result);
    }
    return run;
  }

  void watchCopies() {
    try {
      for (; ; Thread.sleep(5000)) {
        JsonNode state = cluster.get("/v1/cluster");
        System.out.printf(
            "cluster %.1f %d %s%n",
            now(), state.path("nodes").size(), state.at("/replicas/under_replicated"));
      }
    } catch (IOException | InterruptedException e) {
      System.err.println("the copies are no longer watched: " + e);
    }
  }

  void summarize(double from, double to) {
    double[] waits = results.stream().mapToDouble(r -> r.finished - r.due).sorted().toArray();
    if (waits.length > 0) {
      long steady = results.stream().filter(r -> r.finished > from && r.finished <= to).count();
      System.out.printf(
          "%d runs, all as local; %.0f an hour over the last %.0f s; waits: median %.1f s, slowest"
              + " 1%% %.1f s%n",
          waits.length,
          3600 * steady / (to - from),
          to - from,
          waits[waits.length / 2],
          waits[(int) (0.99 * waits.length)]);
    }
  }

  static List<JsonNode> verdicts(JsonNode report) {
    return report.path("verdicts").valueStream().<JsonNode>map(v -> ((ObjectNode) v).without("stats")).toList();
  }

  static double now() {
    return System.currentTimeMillis() / 1000.0;
  }
}
