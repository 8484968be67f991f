package org.peerquery.cli.peer;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.StringJoiner;
import java.util.stream.Stream;
import org.junit.jupiter.api.io.TempDir;
import org.peerquery.cli.Main;

/** Runs {@code peer import} for the directory {@code peer}, and reads its catalog. */
abstract class ImportFixture {
  @TempDir Path directory;

  Path writeFile(String name, String text) throws IOException {
    return Files.writeString(directory.resolve(name), text);
  }

  /** Returns the output of an import that succeeds. */
  String runImport(Object... arguments) {
    return runImportWithStatus(0, arguments);
  }

  String runFailingImport(Object... arguments) {
    return runImportWithStatus(1, arguments);
  }

  private String runImportWithStatus(int expectedStatus, Object... arguments) {
    StringWriter output = new StringWriter();
    String[] words =
        Stream.concat(
                Stream.of("peer", "import", directory.resolve("peer")), Arrays.stream(arguments))
            .map(Object::toString)
            .toArray(String[]::new);
    assertThat(Main.runCommand(new PrintWriter(output), new PrintWriter(output), words))
        .as(output::toString)
        .isEqualTo(expectedStatus);
    return output.toString();
  }

  /** Returns each row's cells, separated by {@code |}. */
  List<String> queryCatalog(String sql) throws SQLException {
    try (Connection connection =
            DriverManager.getConnection("jdbc:sqlite:" + directory.resolve("peer/catalog.db"));
        Statement statement = connection.createStatement();
        ResultSet result = statement.executeQuery(sql)) {
      List<String> rows = new ArrayList<>();
      while (result.next()) {
        StringJoiner row = new StringJoiner("|");
        for (int column = 1; column <= result.getMetaData().getColumnCount(); column++) {
          row.add(result.getString(column));
        }
        rows.add(row.toString());
      }
      return rows;
    }
  }
}
