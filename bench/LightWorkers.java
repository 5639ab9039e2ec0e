import io.cutcheck.check.CheckOptions;
import io.cutcheck.cluster.search.SearchSettings;
import io.cutcheck.cluster.worker.Worker;
import io.cutcheck.cluster.worker.WorkerSettings;
import java.net.URI;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;

/**
 * Many real workers in one JVM, to load the queue's leader with their calls. Send the cluster tiny
 * runs meanwhile, since they all share this machine's cores.
 *
 * <p>java -cp cutcheck.jar bench/LightWorkers.java COUNT URL,URL FOLDER
 */
public final class LightWorkers {
  private LightWorkers() {}

  public static void main(String[] args) throws Exception {
    int count = Integer.parseInt(args[0]);
    System.setProperty("http.maxConnections", "" + 2 * count);
    System.setProperty("http.keepAlive.time.server", "25");
    List<URI> servers = Stream.of(args[1].split(",")).map(URI::create).toList();
    for (int index = 0; index < count; index++) {
      new Worker(
          new WorkerSettings(
              "light-" + index,
              servers,
              null,
              null,
              Path.of(args[2], "light-" + index),
              Optional.empty(),
              1,
              1L << 30,
              CheckOptions.DEFAULT,
              new SearchSettings(Duration.ofSeconds(5), Optional.empty())));
      Thread.sleep(5);
    }
    System.out.println(count + " workers are calling");
    Thread.currentThread().join();
  }
}
