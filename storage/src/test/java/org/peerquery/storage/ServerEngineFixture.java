package org.peerquery.storage;

import java.io.IOException;
import java.nio.file.Path;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.AfterParameterizedClassInvocation;
import org.junit.jupiter.params.BeforeParameterizedClassInvocation;
import org.junit.jupiter.params.Parameter;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.provider.EnumSource;
import org.peerquery.storage.DatabaseServer.Engine;
import org.peerquery.storage.catalog.Catalog;

/** Runs the tests of a subclass on a server of each engine. */
@ParameterizedClass
@EnumSource(Engine.class)
abstract class ServerEngineFixture {
  static DatabaseServer server;

  @Parameter Engine engine;
  @TempDir Path directory;

  @BeforeParameterizedClassInvocation
  static void startServer(Engine engine) throws Exception {
    server = DatabaseServer.startServer(engine);
  }

  @AfterParameterizedClassInvocation
  static void stopServer() throws IOException {
    if (server != null) {
      server.close();
      server = null;
    }
  }

  boolean isPostgres() {
    return engine == Engine.POSTGRESQL;
  }

  Catalog createCatalog(String database, String sql, String peerYaml) throws Exception {
    return SqliteFixture.openCatalog(directory, server.createDatabase(database, sql) + peerYaml);
  }
}
