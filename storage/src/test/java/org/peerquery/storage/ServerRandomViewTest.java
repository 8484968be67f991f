package org.peerquery.storage;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

final class ServerRandomViewTest extends ServerEngineFixture {
  private static final int SEED_COUNT = Integer.getInteger("serverSeedCount", 4);

  @Test
  void publishedColumnsKeepTheirValues() throws Exception {
    int publishedCount = 0;
    for (int seed = 0; seed < SEED_COUNT; seed++) {
      String database = "seed" + seed;
      publishedCount +=
          new RandomViews(seed, engine)
              .checkViews(
                  directory,
                  server.createDatabase(database, RandomViews.TABLES_SQL),
                  sql -> server.executeSql(database, sql));
    }
    assertThat(publishedCount).isGreaterThan(SEED_COUNT);
  }
}
