import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpRequest.BodyPublishers;
import java.net.http.HttpResponse.BodyHandlers;
import java.nio.file.Path;

/** Uploads as a user's program might, with the headers that 1.0 sent: URL TAR [HEADER VALUE]. */
final class PlainUpload {
  void main(String[] arguments) throws Exception {
    var request =
        HttpRequest.newBuilder(URI.create(arguments[0]))
            .PUT(BodyPublishers.ofFile(Path.of(arguments[1])));
    if (arguments.length > 2) {
      request.header(arguments[2], arguments[3]);
    }
    try (var http = HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1).build()) {
      var answer = http.send(request.build(), BodyHandlers.ofString());
      IO.println(answer.statusCode() + " " + answer.body());
    }
  }
}
