package org.peerquery.cluster;

import java.nio.file.Path;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Locale;
import java.util.Set;
import org.peerquery.model.ErrorCode;
import org.peerquery.model.PeerQueryException;
import org.peerquery.model.TextFiles;
import org.peerquery.server.PeerSettings;

/** Reads a file with one host name on each line. Blank lines and {@code #} comments are ignored. */
public final class HostsFile {
  private HostsFile() {}

  /** Returns the names in lower case, in the order of the file. */
  public static List<String> readHosts(Path file) {
    List<String> lines = TextFiles.readText(file).replaceFirst("^\\uFEFF", "").lines().toList();
    Set<String> hosts = new LinkedHashSet<>();
    for (int index = 0; index < lines.size(); index++) {
      String host = lines.get(index).replaceFirst("#.*", "").strip().toLowerCase(Locale.ROOT);
      if (host.isEmpty()) {
        continue;
      }
      if (!PeerSettings.isValidHost(host)) {
        throw createError(
            file
                + ", line "
                + (index + 1)
                + ": '"
                + host
                + "' is not a host name; write one DNS name or IP address on each line, in UTF-8");
      }
      if (!hosts.add(host)) {
        throw createError(file + ", line " + (index + 1) + ": host '" + host + "' is listed twice");
      }
    }
    if (hosts.isEmpty()) {
      throw createError(file + " lists no host; write one DNS name or IP address on each line");
    }
    return List.copyOf(hosts);
  }

  private static PeerQueryException createError(String message) {
    return new PeerQueryException(ErrorCode.INVALID_CONFIGURATION, message);
  }
}
