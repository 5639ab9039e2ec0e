package io.cutcheck.cli;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.cutcheck.generate.GeneratedRun;
import io.cutcheck.generate.Generator;
import io.cutcheck.generate.Recipe;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;

/** A generated run on its way through a cluster. Its suite has the run's name. */
record Sample(String name, Path tar, Path suite) {
  static Sample of(Path folder, String name, long seed) throws IOException {
    return of(folder, name, Recipe.of(seed, 8, 3000));
  }

  static Sample of(Path folder, String name, Recipe recipe) throws IOException {
    GeneratedRun run = Generator.generate(recipe);
    Path suite = Files.writeString(folder.resolve(name + ".toml"), run.suite());
    return new Sample(name, run.writeTar(folder.resolve(name)), suite);
  }

  byte[] bytes() throws IOException {
    return Files.readAllBytes(tar);
  }

  String uploadPath() {
    return "/v1/runs/" + name + "?suite=" + name;
  }

  String reportPath() {
    return "/v1/runs/" + name + "/checks/" + name;
  }

  void putSuite(Api api) throws IOException {
    byte[] text = Files.readString(suite).getBytes(UTF_8);
    assertThat(api.persist("PUT", "/v1/suites/" + name, text).status()).isIn(200, 201);
  }

  /** Returns once it is acknowledged. */
  Sample upload(Api api) throws IOException {
    putSuite(api);
    assertThat(api.persist("PUT", uploadPath(), bytes()).status()).isIn(200, 201);
    return this;
  }

  JsonNode localReport(Object... flags) throws IOException {
    var words =
        Stream.concat(Stream.of("check", tar, "--suite", suite, "--json"), Stream.of(flags));
    return withoutStats(Api.JSON.readTree(Ran.cutcheck(words.toArray()).out()));
  }

  /** Neither the trace nor the job was lost, and the verdicts are those of a local check. */
  void assertIntact(Api api) throws IOException {
    assertThat(withoutStats(api.persist(reportPath() + "?wait=100").is(200).json()))
        .isEqualTo(localReport());
    assertThat(api.persist("/v1/runs/" + name + "/logs").is(200).bytes()).isEqualTo(bytes());
  }

  /** Its files in a node's data folder. */
  List<Path> filesIn(Path data) throws IOException {
    Path folder = data.resolve("store/runs").resolve(name);
    try (Stream<Path> files = Files.exists(folder) ? Files.list(folder) : Stream.empty()) {
      return files.toList();
    }
  }

  boolean hasSoundCopyIn(Path data) throws IOException {
    for (Path file : filesIn(data)) {
      if (Files.mismatch(file, tar) < 0) {
        return true;
      }
    }
    return false;
  }

  static JsonNode withoutStats(JsonNode json) {
    JsonNode copy = json.deepCopy();
    ((ObjectNode) copy).remove("stats");
    copy.path("verdicts").forEach(verdict -> ((ObjectNode) verdict).remove("stats"));
    return copy;
  }
}
