package org.peerquery.storage;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.peerquery.storage.catalog.Catalog;

class SqlitePeriodTest {
  @TempDir Path directory;

  @ParameterizedTest
  @CsvSource({
    "TEXT, period, UTF-8",
    "TEXT, period, UTF-16le",
    "TEXT COLLATE NOCASE, period, UTF-8",
    "DATE, period, UTF-8",
    "BLOB, period, UTF-8",
    "TEXT, text, UTF-8",
    "DATE, text, UTF-8"
  })
  void probesFindEveryRowOfAScan(String declaredType, String type, String encoding)
      throws Exception {
    Catalog catalog =
        SqliteFixture.createCatalog(
            directory,
            "PRAGMA encoding = '%s'; CREATE TABLE t (v %s); CREATE INDEX t_v ON t (v); INSERT INTO t VALUES (1793), (1794.0), (%s)"
                .formatted(
                    encoding,
                    declaredType,
                    String.join("), (", PeriodSamples.quoteTexts(PeriodSamples.listTexts()))),
            "tables: all\ntypes: {t.v: " + type + "}");
    assertThat(ProbeChecker.findMisses(catalog, _ -> PeriodSamples.listDomains())).isEmpty();
  }
}
