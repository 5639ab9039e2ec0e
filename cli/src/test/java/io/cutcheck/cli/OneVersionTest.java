package io.cutcheck.cli;

import static org.assertj.core.api.Assertions.assertThat;

import io.cutcheck.query.Report;
import java.io.IOException;
import java.nio.file.Files;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Whatever names the version has the one that {@code --version} and the reports have. */
class OneVersionTest {
  @ParameterizedTest
  @CsvSource({
    "pom.xml, <version>%s</version>",
    "examples/junit/pom.xml, <cutcheck.version>%s<",
    "examples/ratis/pom.xml, <cutcheck.version>%s<",
    "python/build_backend.py, VERSION = \"%s\"",
    "cluster/node/src/main/resources/io/cutcheck/cluster/http/openapi.json, \"version\":"
        + " \"%s\"",
    "deploy/helm/cutcheck/Chart.yaml, appVersion: \"%s\"",
    "deploy/helm/cutcheck/Chart.yaml, version: %s.",
    "README.md, cutcheck-junit:%s",
    "CHANGELOG.md, ## %s"
  })
  void eachFileHasIt(String file, String form) throws IOException {
    assertThat(Files.readString(Ran.REPOSITORY.resolve(file)))
        .contains(form.formatted(Report.ENGINE));
  }
}
