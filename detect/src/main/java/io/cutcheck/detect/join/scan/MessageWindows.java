package io.cutcheck.detect.join.scan;

import io.cutcheck.detect.join.algebra.BoundName;
import io.cutcheck.detect.join.interval.Batch;
import io.cutcheck.detect.join.interval.CutBounds;
import io.cutcheck.trace.Events;
import io.cutcheck.trace.Messages;

/** Narrows the cuts of each case to those at which a name's message is in its domain. */
final class MessageWindows implements Stage {
  private final Events events;
  private final Messages messages;
  private final CutBounds bounds;
  private final BoundName.Sort sort;
  private final int slot;
  private final int sendWindow;
  private final int receiveWindow;

  MessageWindows(Scope scope, BoundName name) {
    this.events = scope.context.trace.events();
    this.messages = scope.context.trace.messages();
    this.bounds = scope.context.bounds;
    this.sort = name.sort();
    this.slot = scope.slotOf(name);
    this.sendWindow = scope.context.newWindow(JoinContext.Window.MESSAGE);
    this.receiveWindow = scope.context.newWindow(JoinContext.Window.MESSAGE);
  }

  /** Only changes the batch. */
  @Override
  public void push(Batch batch) {
    requireSend(batch, batch.column(slot));
    if (sort != BoundName.Sort.SENT_MESSAGE) {
      boundReceiver(batch, batch.column(slot), sort == BoundName.Sort.RECEIVED_MESSAGE);
    }
  }

  private void requireSend(Batch batch, int[] message) {
    int[] process = batch.column(sendWindow);
    for (int row = 0; row < batch.size(); row++) {
      process[row] = events.processOf(messages.sendEvent(message[row]));
    }
    bounds.openWindow(batch, sendWindow);
    int[] from = batch.column(sendWindow + 1);
    for (int row = 0; row < batch.size(); row++) {
      int sent = messages.sendEvent(message[row]) - events.first(process[row]) + 1;
      from[row] = Math.max(from[row], sent);
    }
  }

  private void boundReceiver(Batch batch, int[] message, boolean received) {
    int[] process = batch.column(receiveWindow);
    for (int row = 0; row < batch.size(); row++) {
      process[row] = messages.destination(message[row]);
    }
    bounds.openWindow(batch, receiveWindow);
    int[] from = batch.column(receiveWindow + 1);
    int[] to = batch.column(receiveWindow + 2);
    for (int row = 0; row < batch.size(); row++) {
      int receive = messages.receiveEvent(message[row]);
      int before = receive - events.first(process[row]);
      if (received) {
        from[row] = Math.max(from[row], before + 1);
      } else if (receive != Messages.LOST) {
        to[row] = Math.min(to[row], before);
      }
    }
  }
}
