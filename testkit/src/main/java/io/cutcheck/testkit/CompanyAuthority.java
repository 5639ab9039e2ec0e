package io.cutcheck.testkit;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;

/** A certificate authority that is not cutcheck's own. Its certificates are made by openssl. */
public record CompanyAuthority(Path folder) {
  public static CompanyAuthority create(Path folder) throws IOException, InterruptedException {
    var authority = new CompanyAuthority(folder);
    authority.openssl(
        "req -x509 -newkey rsa:2048 -nodes -subj /CN=company -keyout ca.key -out ca.pem");
    return authority;
  }

  public Path certificate() {
    return folder.resolve("ca.pem");
  }

  /** A key and its certificate, for names such as {@code DNS:n1.example.com,IP:127.0.0.1}. */
  public String issue(String names) throws IOException, InterruptedException {
    openssl(
        "req -x509 -CA ca.pem -CAkey ca.key -newkey rsa:2048 -nodes -subj /CN=machine -keyout"
            + " leaf.key -out leaf.pem -addext basicConstraints=CA:FALSE -addext subjectAltName="
            + names);
    return Files.readString(folder.resolve("leaf.key"))
        + Files.readString(folder.resolve("leaf.pem"));
  }

  private void openssl(String arguments) throws IOException, InterruptedException {
    Process process =
        new ProcessBuilder(("openssl " + arguments).split(" "))
            .directory(folder.toFile())
            .redirectErrorStream(true)
            .start();
    String output = new String(process.getInputStream().readAllBytes(), UTF_8);
    if (process.waitFor() != 0) {
      throw new IOException("openssl failed: " + output);
    }
  }
}
