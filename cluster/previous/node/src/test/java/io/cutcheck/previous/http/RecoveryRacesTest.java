package io.cutcheck.previous.http;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.cutcheck.previous.LoneStore;
import io.cutcheck.previous.catalog.CallIntent;
import io.cutcheck.previous.catalog.Catalog;
import io.cutcheck.previous.catalog.RunManifest;
import io.cutcheck.previous.catalog.RunRecord;
import io.cutcheck.previous.catalog.RunTransaction;
import io.cutcheck.previous.catalog.ZnodeTree;
import io.cutcheck.cluster.common.Clock;
import io.cutcheck.cluster.common.Sha256;
import io.cutcheck.cluster.common.Unavailable;
import java.io.IOException;
import java.lang.reflect.InvocationHandler;
import java.lang.reflect.Proxy;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Calls that are under way while the catalog is restored, or rebuilt. */
class RecoveryRacesTest {
  private final AtomicBoolean hasHappened = new AtomicBoolean();
  private LoneStore node;
  private ZnodeTree tree;
  private RunRecord record;

  @BeforeEach
  void start(@TempDir Path folder) throws IOException {
    node = LoneStore.start(folder);
    tree = node.coordination().tree();
    long now = node.catalog().clock().now();
    record = new RunRecord(Sha256.of(new byte[1]), List.of(), List.of(), 1, 1, 1, true, "", now, 1);
  }

  @AfterEach
  void stop() {
    node.close();
  }

  /** Its manifest is read from the catalog, which may then be one without the write. */
  @Test
  void aWriteIsNotAcknowledgedFromAnotherSession() throws Exception {
    Catalog own =
        through(
            (_, method, arguments) -> {
              hasHappened.compareAndSet(false, writes(method.getName(), arguments));
              return method.getName().equals("session") && hasHappened.get()
                  ? tree.session() + 1
                  : method.invoke(tree, arguments);
            });
    var arrival = own.marks().arrival(1);
    RunTransaction upload = own.change(own.runs().read("late")).put(record);

    assertThatThrownBy(
            () -> own.marks().guarded(arrival, CallIntent.upload("late", null), upload::commit))
        .isInstanceOf(Unavailable.class)
        .hasMessageContaining("session");
  }

  private static boolean writes(String method, Object... arguments) {
    return "commit".equals(method) && Arrays.deepToString(arguments).contains("/late");
  }

  @Test
  void aRunThatComesBackBetweenTwoReadsIsFound() throws Exception {
    Catalog catalog = node.catalog();
    catalog.missing().note(List.of(RunManifest.of("lost", record)), Duration.ofDays(1));
    Catalog own =
        through(
            (_, method, arguments) -> {
              Object answer = method.invoke(tree, arguments);
              if (Arrays.deepToString(arguments).contains("/lost")
                  && !hasHappened.getAndSet(true)) {
                catalog.change(catalog.runs().read("lost")).put(record).commit();
              }
              return answer;
            });

    assertThat(new ResourceLookup(own, null, null, 0).run("lost").exists()).isTrue();
  }

  @Test
  void oneThatIsMendedThenIsNotShownAsItWas() throws Exception {
    Catalog catalog = node.catalog();
    catalog.change(catalog.runs().read("lost")).put(record).commit();
    RunRecord joined = record.renewed(record.clock(), "night");
    catalog.missing().note(List.of(RunManifest.of("lost", joined)), Duration.ofDays(1));
    Catalog own =
        through(
            (_, method, arguments) -> {
              Object answer = method.invoke(tree, arguments);
              if (Arrays.deepToString(arguments).contains("/lost")
                  && !hasHappened.getAndSet(true)) {
                catalog.change(catalog.runs().read("lost")).put(joined).commit();
              }
              return answer;
            });

    assertThat(new ResourceLookup(own, null, null, 0).wholeRun("lost").record().batches())
        .containsExactly("night");
  }

  private Catalog through(InvocationHandler handler) {
    Class<?>[] types = {ZnodeTree.class};
    return new Catalog(
        (ZnodeTree) Proxy.newProxyInstance(getClass().getClassLoader(), types, handler),
        Clock.SYSTEM);
  }
}
