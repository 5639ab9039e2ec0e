package io.cutcheck.cluster.queue;

import java.io.IOException;
import java.time.Duration;

/** The queue, as a {@link LeaseLoop} calls it. */
public interface WorkQueue {
  /** Fails if no answer has come within the limit. The call may have been heard all the same. */
  Grant exchange(WorkCall call, Duration limit) throws IOException, InterruptedException;
}
