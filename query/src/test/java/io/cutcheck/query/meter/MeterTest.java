package io.cutcheck.query.meter;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.concurrent.CancellationException;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.Test;

class MeterTest {
  @Test
  void aShareIsChargedToTheWholeAndEndsAtTheLowerLimit() {
    Meter whole = Meter.of(100, SafePoint.ON_INTERRUPT);
    Meter small = whole.share(10);
    small.charge(10);
    assertThatThrownBy(() -> small.charge(1)).isInstanceOf(OutOfSteps.class);
    assertThat(whole.remaining()).isEqualTo(89);

    Meter large = whole.share(1_000);
    assertThatThrownBy(() -> large.charge(90)).isInstanceOf(OutOfSteps.class);
    assertThat(whole.remaining()).isZero();
  }

  @Test
  void workThatIsNotCountedCanStillBeCancelled() {
    AtomicBoolean cancelled = new AtomicBoolean();
    Meter meter =
        Meter.of(
            0,
            () -> {
              if (cancelled.get()) {
                throw new CancellationException();
              }
            });
    meter.poll(1_000_000);
    cancelled.set(true);
    assertThatThrownBy(() -> meter.poll(1_000_000)).isInstanceOf(CancellationException.class);
    assertThat(meter.used()).isZero();
  }
}
