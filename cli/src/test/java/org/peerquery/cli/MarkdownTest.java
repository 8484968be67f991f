package org.peerquery.cli;

import java.io.IOException;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;

final class MarkdownTest {
  @Test
  void linksResolve() throws IOException {
    MarkdownPage.readPages(Path.of(".")).forEach(MarkdownPage::assertLinksResolve);
  }

  @Test
  void tableRowsMatchTheirHeader() throws IOException {
    MarkdownPage.readPages(Path.of(".")).forEach(MarkdownPage::assertTableRowsMatchTheirHeader);
  }
}
