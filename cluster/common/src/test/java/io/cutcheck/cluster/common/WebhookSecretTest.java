package io.cutcheck.cluster.common;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;

class WebhookSecretTest {
  /** The example with which the specification's own libraries test themselves. */
  @Test
  void signsAsStandardWebhooksDo() {
    String secret = "whsec_MfKQ9r8GKYqrTwjUPD8ILPZIo2LaLaSw";
    assertThat(
            WebhookSecret.sign(
                secret, "msg_p5jXN8AQM9LWM0D4loKWxJek", 1_614_265_330, "{\"test\": 2432232314}"))
        .isEqualTo("v1,g0hM9SsE+OTPJTGt/tmIKtSyZlE3uFJELVlNIOLJ1OE=");
  }

  @Test
  void refusesWeakAndBrokenSecrets() {
    assertThat(WebhookSecret.isValid(WebhookSecret.generate())).isTrue();
    assertThat(List.of("", "whsec_", "whsec_c2hvcnQ=", "whsec_" + "!".repeat(40), "a".repeat(46)))
        .noneMatch(WebhookSecret::isValid);
  }
}
