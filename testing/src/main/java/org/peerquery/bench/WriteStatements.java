package org.peerquery.bench;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.peerquery.generate.GeneratedNetwork;
import org.peerquery.generate.NetworkSpec;

/**
 * Writes peers/NAME/write.sql in a generated network, for the commits on other hosts. Each file has
 * a statement that changes no expected answer, and that contains the text {@code Accession 0}.
 */
public final class WriteStatements {
  private WriteStatements() {}

  /** The only argument is the network's directory. */
  public static void main(String[] arguments) throws IOException {
    Path directory = Path.of(arguments[0]);
    GeneratedNetwork network = new GeneratedNetwork(NetworkSpec.readManifest(directory));
    List<String> names = network.getPeerNames();
    for (int peer = 0; peer < names.size(); peer++) {
      Files.writeString(
          directory.resolve(Path.of("peers", names.get(peer), "write.sql")),
          network.formatWrite(peer, 0));
    }
  }
}
