package io.cutcheck.cluster.client;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Map;
import org.junit.jupiter.api.Test;

class QueryStringTest {
  @Test
  void aValueCannotAddParametersAndNullIsLeftOut() {
    assertThat(new QueryString().add("suite", null)).hasToString("");
    assertThat(new QueryString().add("batch", "a&suite=b").addTags(Map.of("build", "1 + 2")))
        .hasToString("?batch=a%26suite%3Db&tag=build%3D1%20%2B%202");
  }
}
