package io.cutcheck.cluster.keeper;

import java.io.IOException;

/** No cluster was founded, because there is data of one already. */
public final class InitRefused extends IOException {
  InitRefused(String why) {
    super(
        "nothing was founded: %s. To bring that data back, or to give it up, see docs/recovery.md"
            .formatted(why));
  }
}
