package org.peerquery.storage.config;

import java.net.URI;
import java.net.URISyntaxException;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** What an imported catalog is read from: the setting {@code source} of {@code peer.yaml}. */
public sealed interface Source {
  /**
   * Files in any format that {@code peer import} reads.
   *
   * @param patterns paths relative to {@code peer.yaml}, whose last part may have {@code *}
   */
  record Files(List<String> patterns, ImportOptions options) implements Source {}

  /** The base URL of an OAI-PMH endpoint, and what to request from it. */
  record Endpoint(URI url, String metadataPrefix, @Nullable String set) implements Source {
    public static final String DEFAULT_METADATA_PREFIX = "oai_dc";

    /** Throws {@link IllegalArgumentException} with the remedy. */
    public static URI parseUrl(String text) {
      String problem = "The OAI-PMH endpoint `" + text + "` ";
      URI url;
      try {
        url = new URI(text);
      } catch (URISyntaxException e) {
        throw new IllegalArgumentException(problem + "is no URL: " + e.getReason() + ".", e);
      }
      if (!text.matches("(?i)https?://[^#]+") || url.getHost() == null || url.getPort() > 0xFFFF) {
        throw new IllegalArgumentException(problem + "must be an http or https URL.");
      }
      if (text.matches(".*[?&]verb=.*")) {
        throw new IllegalArgumentException(problem + "must be the base URL, without `verb=`.");
      }
      return url;
    }
  }
}
