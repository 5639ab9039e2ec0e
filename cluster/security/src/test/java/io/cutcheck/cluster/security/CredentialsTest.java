package io.cutcheck.cluster.security;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.FileAlreadyExistsException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.time.Instant;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class CredentialsTest {
  @TempDir private Path folder;

  @Test
  void eachTokenHasItsRoleAndNothingLikeItHasAny() throws IOException {
    Credentials made = Credentials.create(folder, List.of());
    Credentials read = Credentials.read(folder);

    for (Role role : Role.values()) {
      String token = made.token(role);
      assertThat(read.roleOf(token)).contains(role);
      assertThat(List.of("", token.substring(1), token + "A"))
          .allMatch(near -> read.roleOf(near).isEmpty());
    }
  }

  @Test
  void secretsAreForTheirOwnerAloneAndAreNeverOverwritten() throws IOException {
    Credentials made = Credentials.create(folder, List.of());

    for (Path secret : List.of(folder.resolve("node.pem"), made.tokenFile(Role.PEER))) {
      assertThat(PosixFilePermissions.toString(Files.getPosixFilePermissions(secret)))
          .isEqualTo("rw-------");
    }
    assertThat(made.authorityFile()).content().doesNotContain("PRIVATE");
    assertThatThrownBy(() -> Credentials.create(folder, List.of()))
        .isInstanceOf(FileAlreadyExistsException.class);
    assertThat(Credentials.read(folder).token(Role.PEER)).isEqualTo(made.token(Role.PEER));
  }

  @Test
  void anEmptyTokenIsRefused() throws IOException {
    Files.writeString(Credentials.create(folder, List.of()).tokenFile(Role.WRITE), "\n");

    assertThatThrownBy(() -> Credentials.read(folder)).hasMessageContaining("write.token");
  }

  @Test
  void aPeerTokenThatNoHeaderCanHoldIsRefusedWithoutBeingQuoted() throws IOException {
    Credentials made = Credentials.create(folder, List.of());
    Files.writeString(made.tokenFile(Role.PEER), made.token(Role.PEER) + "\n# for the nodes\n");

    assertThatThrownBy(() -> Credentials.read(folder))
        .hasMessageContaining("peer.token")
        .hasMessageNotContaining(made.token(Role.PEER));
  }

  @Test
  void aCertificateThatComesEarlyIsUsedOnceItIsValid() throws Exception {
    Credentials.create(folder, List.of());
    var files = new CertificateFiles(folder);
    var first = files.current().identity().chain();
    Instant validFrom = Instant.now().plusSeconds(3);
    CertificateIssuer renewed = CertificateIssuer.issue(List.of(), validFrom);
    Files.writeString(folder.resolve("ca.pem"), renewed.authorityPem());
    Files.writeString(folder.resolve("node.pem"), renewed.identityPem());

    while (Instant.now().isBefore(validFrom)) {
      files.current();
      Thread.sleep(100);
    }
    Thread.sleep(1100); // The files are looked at once a second.

    assertThat(files.current().identity().chain()).isNotEqualTo(first);
  }

  @Test
  void aKeyThatIsNotTheCertificatesIsRefused() throws IOException {
    Credentials.create(folder.resolve("a"), List.of());
    Credentials.create(folder.resolve("b"), List.of());
    String foreignKey =
        Files.readString(folder.resolve("b/node.pem"))
            .replaceAll("(?s)-----BEGIN CERT.*?END CERTIFICATE-----", "");
    Files.writeString(
        folder.resolve("a/node.pem"),
        foreignKey + "\n" + Files.readString(folder.resolve("a/node.pem")));

    assertThatThrownBy(() -> Credentials.read(folder.resolve("a")))
        .hasMessageContaining("the key is not that of");
  }

  @Test
  void credentialsFromBeforeTheAdminTokenStillWork() throws Exception {
    Credentials made = Credentials.create(folder, List.of());
    Files.delete(made.tokenFile(Role.ADMIN));

    Credentials old = Credentials.read(folder);

    assertThat(old.roleOf(made.token(Role.WRITE))).contains(Role.WRITE);
    assertThat(old.roleOf(made.token(Role.ADMIN))).isEmpty();
  }
}
