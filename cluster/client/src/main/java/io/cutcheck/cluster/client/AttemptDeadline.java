package io.cutcheck.cluster.client;

import java.io.IOException;
import java.net.http.HttpRequest.BodyPublisher;
import java.net.http.HttpRequest.BodyPublishers;
import java.net.http.HttpResponse.BodyHandler;
import java.net.http.HttpResponse.BodySubscriber;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletionStage;
import java.util.concurrent.Flow;
import java.util.function.Predicate;

/**
 * Ends one attempt at a call once no byte of it has moved for too long. Probes can't tell that:
 * behind a load balancer other nodes answer them, and a firewall may drop just one connection.
 */
final class AttemptDeadline {
  /** The attempt was given up, though the node may only have been slow. */
  static final class Passed extends IOException {
    Passed(Duration allowed) {
      super("no answer in " + allowed.toSeconds() + " s");
    }
  }

  /** The node is passed over, since another should be quicker. */
  static final class Behind extends IOException {}

  private final Duration allowed;
  private final Predicate<Duration> isOverdue;
  private final long begunAtNanos = System.nanoTime();
  private volatile long movedAtNanos = System.nanoTime();

  AttemptDeadline(Duration allowed) {
    this(allowed, _ -> false);
  }

  /**
   * @param isOverdue whether an attempt of this age is better made elsewhere, though it may move
   */
  AttemptDeadline(Duration allowed, Predicate<Duration> isOverdue) {
    this.allowed = allowed;
    this.isOverdue = isOverdue;
  }

  Duration age() {
    return Duration.ofNanos(System.nanoTime() - begunAtNanos);
  }

  void check() throws Passed, Behind {
    if (isOverdue.test(age())) {
      throw new Behind();
    }
    if (System.nanoTime() - movedAtNanos > allowed.toNanos()) {
      throw new Passed(allowed);
    }
  }

  BodyPublisher watching(BodyPublisher body) {
    return body.contentLength() <= 0
        ? body
        : BodyPublishers.fromPublisher(
            (Flow.Publisher<ByteBuffer>) to -> body.subscribe(new Tap<>(to)), body.contentLength());
  }

  BodyHandler<byte[]> watching(BodyHandler<byte[]> reader) {
    return answer -> new AnswerTap(reader.apply(answer));
  }

  private class Tap<T> implements Flow.Subscriber<T> {
    private final Flow.Subscriber<? super T> next;

    Tap(Flow.Subscriber<? super T> next) {
      this.next = next;
    }

    @Override
    public void onSubscribe(Flow.Subscription subscription) {
      next.onSubscribe(subscription);
    }

    @Override
    public void onNext(T bytes) {
      movedAtNanos = System.nanoTime();
      next.onNext(bytes);
    }

    @Override
    public void onError(Throwable failure) {
      next.onError(failure);
    }

    @Override
    public void onComplete() {
      next.onComplete();
    }
  }

  private final class AnswerTap extends Tap<List<ByteBuffer>> implements BodySubscriber<byte[]> {
    private final BodySubscriber<byte[]> reader;

    AnswerTap(BodySubscriber<byte[]> reader) {
      super(reader);
      this.reader = reader;
    }

    @Override
    public CompletionStage<byte[]> getBody() {
      return reader.getBody();
    }
  }
}
