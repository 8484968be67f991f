package org.peerquery.server.http;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HexFormat;
import java.util.List;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.peerquery.registry.state.RevokedTokens;

class PersonalTokensTest {
  private final Path file;
  private final PersonalTokens tokens;

  PersonalTokensTest(@TempDir Path directory) {
    file = directory.resolve("tokens.tsv");
    tokens = new PersonalTokens(file);
  }

  @Test
  void keepsChangesAcrossARestartWithoutStoringTokens() {
    String kept = tokens.createToken("a@example.org");
    String revoked = tokens.createToken("b@example.org");
    assertThat(tokens.authenticateToken(kept).id())
        .isNotEqualTo(tokens.authenticateToken(revoked).id());
    tokens.revokeToken("B@example.org");

    for (PersonalTokens loaded : List.of(tokens, new PersonalTokens(file))) {
      assertThat(loaded.authenticateToken(kept).access()).isEqualTo(Access.QUERY);
      assertThat(loaded.authenticateToken(revoked)).isEqualTo(Client.ANONYMOUS);
      assertThat(loaded.listHolders())
          .extracting(PersonalTokens.Holder::name)
          .containsExactly("a@example.org");
    }
    assertThat(file).content().doesNotContain(kept);
  }

  @Test
  void restoredBackupRevivesNoRevokedToken() throws IOException {
    String revoked = tokens.createToken("reader");
    byte[] backup = Files.readAllBytes(file);
    tokens.revokeToken("reader");
    Files.write(file, backup);
    assertThat(new PersonalTokens(file).authenticateToken(revoked)).isEqualTo(Client.ANONYMOUS);
  }

  @Test
  void revocationTakesEffectWhileTheDiskFailsAndIsWrittenLater() throws IOException {
    String revoked = tokens.createToken("reader");
    Path blockingFile = Files.createDirectories(file.resolveSibling("revoked-tokens/entry"));

    assertThat(tokens.revokeToken("reader")).isTrue();

    assertThat(tokens.authenticateToken(revoked)).isEqualTo(Client.ANONYMOUS);
    assertThat(tokens.listRevokedIds()).hasSize(1);
    Files.delete(blockingFile);
    Files.delete(blockingFile.getParent());
    tokens.saveRevocations();
    assertThat(new PersonalTokens(file).listHolders()).isEmpty();
  }

  @Test
  void copiedFileCountsAsRestoredUntilItsTokensAreResumed(@TempDir Path copy) throws IOException {
    tokens.createToken("reader");
    assertThat(new PersonalTokens(file).isRestored()).isFalse();
    Path copiedFile = Files.copy(file, copy.resolve("tokens.tsv"));
    Files.writeString(copy.resolve("tokens.tsv.stamp"), "2020-01-01T00:00:00Z");

    new PersonalTokens(copiedFile).createToken("other");
    assertThat(new PersonalTokens(copiedFile).isRestored()).isTrue();
    new PersonalTokens(copiedFile).resumeTokens();
    assertThat(new PersonalTokens(copiedFile).isRestored()).isFalse();
  }

  @Test
  void copyOfOnlyTheTokenFileAndTheRegistryCountsAsRestored(@TempDir Path copy) throws IOException {
    tokens.createToken("reader");
    Path registryCopy = Files.createDirectory(copy.resolve("registry"));
    try (Stream<Path> files =
        Files.list(Files.createDirectories(file.resolveSibling("registry")))) {
      for (Path source : files.toList()) {
        Files.copy(source, registryCopy.resolve(source.getFileName()));
      }
    }

    assertThat(new PersonalTokens(Files.copy(file, copy.resolve("tokens.tsv"))).isRestored())
        .isTrue();
  }

  @Test
  void refusesInvalidTakenAndUnknownNames() {
    tokens.createToken("reader");
    assertThatThrownBy(() -> tokens.createToken("Reader")).hasMessageContaining("exists");
    assertThatThrownBy(() -> tokens.createToken("a\tb")).hasMessageContaining("ASCII");
    assertThat(tokens.revokeToken("other")).isFalse();
  }

  @Test
  void createsNoTokenWhoseRevocationWouldExceedTheLimit() throws IOException {
    Files.write(
        file.resolveSibling("revoked-tokens"),
        LongStream.range(1, RevokedTokens.MAX_ID_COUNT)
            .mapToObj(HexFormat.of()::toHexDigits)
            .toList());
    PersonalTokens loaded = new PersonalTokens(file);
    loaded.createToken("last");
    assertThatThrownBy(() -> loaded.createToken("other")).hasMessageContaining("131072 tokens");
    assertThat(loaded.revokeToken("last")).isTrue();
  }

  @Test
  void readsAnEditedFileAndNamesADamagedLine() throws IOException {
    String token = tokens.createToken("reader");
    String text = "\uFEFF" + Files.readString(file).replace("\n", "\r\n");
    Files.writeString(file, text);
    assertThat(new PersonalTokens(file).authenticateToken(token).access()).isEqualTo(Access.QUERY);
    Files.writeString(file, text + "other\t\t\n");
    assertThatThrownBy(() -> new PersonalTokens(file)).hasMessageContaining("tokens.tsv:3");
  }
}
