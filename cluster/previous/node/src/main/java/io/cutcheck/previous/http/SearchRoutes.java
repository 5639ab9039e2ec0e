package io.cutcheck.previous.http;

import io.cutcheck.previous.search.SearchInvitation;
import io.cutcheck.previous.search.SearchService;
import java.io.IOException;

/** The calls that the owner of a search makes to its helpers. */
public record SearchRoutes(SearchService searches) {
  private static final int MOST_INVITATION_BYTES = 4 << 20;

  public void addTo(Routes routes) {
    routes.peer("POST", "/peer/searches", this::invite);
    routes.peer("POST", "/peer/searches/{key}", this::run);
    routes.peer("POST", "/peer/searches/{key}/end", this::end);
  }

  private void invite(HttpCall call) throws IOException {
    call.reply(200, searches.invite(call.json(SearchInvitation.class, MOST_INVITATION_BYTES)));
  }

  private void run(HttpCall call) throws IOException, InterruptedException {
    byte[] outcome = searches.run(call.name("key"), call.bytes(SearchService.MOST_UNIT_BYTES));
    call.reply(200, "application/octet-stream", outcome);
  }

  private void end(HttpCall call) throws IOException {
    searches.end(call.name("key"));
    call.replyEmpty();
  }
}
