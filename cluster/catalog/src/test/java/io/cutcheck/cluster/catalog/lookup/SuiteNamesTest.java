package io.cutcheck.cluster.catalog.lookup;

import static io.cutcheck.cluster.catalog.suite.StoreSuite.Mode.DRAFT;
import static io.cutcheck.cluster.catalog.suite.StoreSuite.Mode.EDIT;
import static io.cutcheck.cluster.catalog.suite.StoreSuite.Mode.PUT;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatExceptionOfType;

import io.cutcheck.cluster.catalog.Catalog;
import io.cutcheck.cluster.catalog.queue.AskCheck;
import io.cutcheck.cluster.catalog.suite.DeleteSuite;
import io.cutcheck.cluster.catalog.suite.SuiteVersion;
import io.cutcheck.cluster.common.Unavailable;
import java.util.Map;
import org.junit.jupiter.api.Test;

/** What the name of a suite stands for. */
class SuiteNamesTest {
  private final StockedCatalog stock = new StockedCatalog();
  private final Catalog catalog = stock.catalog();

  @Test
  void aVersionOfAVersionTakesNoName() throws Unavailable {
    stock.store(PUT, "nightly", "first");
    String draft = SuiteVersion.draft("nightly", "own").exactName();

    assertThat(stock.store(PUT, draft + "@v1", "other")).isEmpty();
    assertThat(stock.store(PUT, "nightly@v2@v1", "other")).isEmpty();
    // No edit could follow this one.
    assertThat(stock.store(PUT, "last@v999999999", "other")).isEmpty();

    assertThat(catalog.read(new ListSuites(""))).isEqualTo(Map.of("nightly", 1));
    assertThat(stock.store(DRAFT, "nightly", "own")).contains(draft);
  }

  @Test
  void aReaderOfARunGetsItsLastEditOrElseItsNewestDraft() throws Unavailable {
    stock.upload("run", null, Map.of());
    stock.store(PUT, "nightly", "first");
    for (int i = 0; i < 10; i++) {
      assertAskedAndRead(stock.store(DRAFT, "nightly", "draft " + i).orElseThrow());
    }
    for (int i = 0; i < 10; i++) {
      assertAskedAndRead(stock.store(EDIT, "nightly", "edit " + i).orElseThrow());
    }
    catalog.execute(new AskCheck(stock.now(), "run", "nightly@v1"));
    stock.store(EDIT, "nightly", "never asked");

    assertThat(read("nightly")).isEqualTo("nightly@v11");
    assertThat(read("nightly@v1")).isEqualTo("nightly@v1");
    assertThat(catalog.read(new CheckByName("run", "night")).orElseThrow().check()).isNull();
  }

  @Test
  void aDeletedSuiteLeavesTheListAndKeepsItsVersions() throws Unavailable {
    stock.store(PUT, "nightly", "first");
    stock.store(PUT, "other", "first");
    String draft = stock.store(DRAFT, "nightly", "own").orElseThrow();
    catalog.execute(new DeleteSuite(stock.now(), "nightly"));

    assertThat(catalog.read(new ListSuites(""))).containsOnlyKeys("other");
    assertThat(catalog.read(new SuiteByName("nightly"))).isEmpty();
    assertThat(catalog.read(new SuiteByName("nightly@v1"))).contains("first");

    stock.store(PUT, "nightly", "second");
    assertThat(catalog.read(new ListSuites("n"))).isEqualTo(Map.of("nightly", 3));
    assertThat(catalog.read(new ListVersions("nightly")))
        .containsExactly("nightly@v3", "nightly@v1", draft);
  }

  @Test
  void beyondTheirSpaceNewTextsAreRefusedAndStoredOnesStillServe() throws Unavailable {
    String text = "x".repeat(40_000);
    stock.store(PUT, "first", text);
    stock.store(PUT, "second", text);

    var refused = assertThatExceptionOfType(Unavailable.class);
    refused.isThrownBy(() -> stock.store(PUT, "third", text));
    refused.isThrownBy(() -> stock.store(EDIT, "first", text + "y"));
    refused.isThrownBy(() -> stock.store(DRAFT, "first", text + "y"));

    assertThat(stock.store(PUT, "first", text)).contains("first@v1");
    assertThat(stock.store(EDIT, "first", text)).contains("first@v1");
    catalog.execute(new DeleteSuite(stock.now(), "second"));
    assertThat(catalog.read(new ListSuites("second"))).isEmpty();
  }

  private void assertAskedAndRead(String version) throws Unavailable {
    catalog.execute(new AskCheck(stock.now(), "run", version));
    assertThat(read("nightly")).isEqualTo(version);
  }

  private String read(String suite) throws Unavailable {
    return catalog.read(new CheckByName("run", suite)).orElseThrow().check().id().name();
  }
}
