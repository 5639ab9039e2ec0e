package io.cutcheck.testkit;

import java.io.IOException;
import java.net.Socket;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;

/**
 * A real S3 server, S3Proxy, with the buckets "store" and "logs". Each object is a file under
 * {@link #folder}. This module's build fetches the server, and a module's pom sets its keys.
 */
public record TestS3(Machine server, URI endpoint, Path folder) implements AutoCloseable {
  public static TestS3 start(Path repository, Path home, int port) throws IOException {
    Path folder = home.resolve("buckets");
    Files.createDirectories(folder.resolve("store"));
    Files.createDirectories(folder.resolve("logs"));
    URI endpoint = URI.create("http://127.0.0.1:" + port);
    Path settings =
        Files.write(
            home.resolve("s3proxy.conf"),
            List.of(
                "s3proxy.endpoint=" + endpoint,
                "s3proxy.authorization=aws-v2-or-v4",
                "s3proxy.identity=" + System.getenv("AWS_ACCESS_KEY_ID"),
                "s3proxy.credential=" + System.getenv("AWS_SECRET_ACCESS_KEY"),
                "s3proxy.ignore-unknown-headers=true",
                "jclouds.provider=filesystem",
                "jclouds.filesystem.basedir=" + folder));
    String java = Path.of(System.getProperty("java.home"), "bin", "java").toString();
    var command =
        List.of(
            java,
            "-Xmx256m",
            "-XX:TieredStopAtLevel=1",
            "-jar",
            repository.resolve("testkit/target/dependency/s3proxy.jar").toAbsolutePath().toString(),
            "--properties",
            settings.toString());
    var s3 =
        new TestS3(new Machine(command, folder, home.resolve("s3proxy.log")), endpoint, folder);
    s3.startServer();
    return s3;
  }

  public void startServer() throws IOException {
    server.start();
    Eventually.holds(
        "the S3 server",
        () -> {
          new Socket(endpoint.getHost(), endpoint.getPort()).close();
          return true;
        });
  }

  public String[] flags(String... more) {
    return Stream.concat(
            Stream.of("--store=s3://store/prod", "--store-endpoint=" + endpoint), Stream.of(more))
        .toArray(String[]::new);
  }

  public List<Path> objectsOf(String run) throws IOException {
    Path prefix = folder.resolve("store/prod/runs/" + run);
    try (Stream<Path> objects = Files.exists(prefix) ? Files.list(prefix) : Stream.empty()) {
      return objects.toList();
    }
  }

  @Override
  public void close() {
    server.kill();
  }
}
