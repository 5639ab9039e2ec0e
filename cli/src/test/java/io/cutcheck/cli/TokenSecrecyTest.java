package io.cutcheck.cli;

import static io.cutcheck.cli.Ran.cutcheck;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** What a client prints when it is given something that is no token. */
class TokenSecrecyTest {
  @TempDir private Path folder;

  @ParameterizedTest
  @ValueSource(
      strings = {"hunter2\n# for CI\n", "-----BEGIN\nhunter2\n-----END\n", "\uFEFFhunter2"})
  void itIsRefusedAndNotQuoted(String text) throws IOException {
    Path file = Files.writeString(folder.resolve("token"), text);

    Ran ran = cutcheck("list", "runs", "--server=http://127.0.0.1:1", "--token-file", file);

    assertThat(ran.out() + ran.err()).doesNotContain("hunter2").contains(file.toString());
    assertThat(ran.exit()).isEqualTo(2);
  }
}
