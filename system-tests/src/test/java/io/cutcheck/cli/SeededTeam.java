package io.cutcheck.cli;

import static org.assertj.core.api.Assertions.assertThat;

import io.cutcheck.cluster.security.Role;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;

/** A team whose token has its name as a prefix, and whose runs are tagged with seeds. */
record SeededTeam(Team team) {
  static SeededTeam of(TestCluster cluster, Path folder, String name, String suite)
      throws IOException {
    Ran token =
        team(cluster, folder, "admin", cluster.credentials().tokenFile(Role.ADMIN))
            .command("token", "create", name + "-ci", "--role=write", "--prefix", name);
    assertThat(token.exit()).as(token.err()).isZero();
    Files.writeString(folder.resolve(name + ".toml"), suite);
    Path file = Files.writeString(folder.resolve(name + ".token"), token.out());
    return new SeededTeam(team(cluster, folder, name, file));
  }

  private static Team team(TestCluster cluster, Path folder, String name, Path token)
      throws IOException {
    String authority = "--cacert=" + cluster.credentials().authorityFile();
    return new Team(
        name, folder, List.of("--server=" + cluster.servers(), authority, "--token-file=" + token));
  }

  /**
   * As {@link Team#submit}. A run's seed is its letter's place, and its commit "c" and the day. A
   * space is a seed that is not sent, and "?" one that passes with a warning.
   */
  Ran submit(String day, String letters, Object... more) throws IOException {
    var words = new ArrayList<>(List.of(more));
    words.add("--tag=commit=c" + day);
    for (int seed = 0; seed < letters.length(); seed++) {
      String letter = letters.substring(seed, seed + 1);
      for (Path run : team.runs(letter.replace('?', '.').strip())) {
        Files.writeString(
            run.resolve("manifest.json"),
            "{\"processes\": {\"a\": 1}, \"tags\": {\"seed\": %d}}".formatted(seed));
        if ("?".equals(letter)) {
          Files.writeString(run.resolve("b.ndjson"), "{}");
        }
        words.add(run);
      }
    }
    return team.submit(day, "", words.toArray());
  }

  Ran command(Object... words) {
    return team.command(words);
  }
}
