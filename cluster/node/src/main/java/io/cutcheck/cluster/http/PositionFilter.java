package io.cutcheck.cluster.http;

import io.cutcheck.cluster.catalog.Catalog;
import io.cutcheck.cluster.catalog.Refusal;
import io.cutcheck.cluster.catalog.call.Call;
import io.cutcheck.cluster.common.ApiHeaders;
import io.cutcheck.cluster.common.Unavailable;
import java.io.IOException;

/**
 * Gives each writing call its position, before its handler reads the body or the catalog, and
 * answers 428 where {@link Call} demands that the client state one.
 *
 * <p>A call that states none gets the present position. That tells nothing of when it was sent. It
 * only keeps the call's commands, which may reach the catalog late or twice, from passing others.
 */
public record PositionFilter(Catalog catalog) implements Routes.Filter {
  @Override
  public void handle(Routes.Route route, HttpCall call, Routes.Handler next)
      throws IOException, InterruptedException {
    if (route.writes()) {
      call.arrivedAs(
          call.requestHeader(ApiHeaders.SENT_AT).orElse(null) instanceof String stated
              ? Call.at(parse(stated))
              : Call.at(catalog.barrier()).asUndated());
    }
    try {
      next.handle(call);
    } catch (Unavailable e) {
      if (!Refusal.is(Refusal.Kind.UNDATED, e)) {
        throw e;
      }
      String position = Long.toString(catalog.position());
      call.header(ApiHeaders.POSITION, position);
      throw new HttpProblem(
          428,
          "%s, and nothing shows that it is not late. If you mean it, repeat it with the header \"%s: %s\""
              .formatted(e.getMessage(), ApiHeaders.SENT_AT, position));
    }
  }

  private static long parse(String position) {
    if (!position.matches("[0-9]{1,18}")) {
      throw new HttpProblem(
          400, ApiHeaders.SENT_AT + " must be what GET /v1/cluster/position has answered");
    }
    return Long.parseLong(position);
  }
}
