package org.peerquery.server;

import java.io.IOException;
import java.nio.file.Path;
import java.util.Locale;
import java.util.concurrent.CountDownLatch;
import org.jspecify.annotations.Nullable;
import org.peerquery.dispatch.DispatchMode;
import org.peerquery.model.PeerQueryException;
import org.peerquery.storage.config.Publishing;
import org.slf4j.LoggerFactory;

/** The entry point of a peer's JVM. It loads no command line library, to keep the process small. */
public final class PeerMain {
  /** The system property that names the {@link DispatchMode}. */
  public static final String DISPATCH_PROPERTY = "peerquery.dispatch";

  /** The system properties with a cluster's defaults for {@code publish} and {@code mirrors}. */
  public static final String PUBLISH_PROPERTY = "peerquery.publish";

  public static final String MIRRORS_PROPERTY = "peerquery.mirrors";

  private PeerMain() {}

  /** Takes the state directory and the path of peer.yaml, and runs until a signal ends the JVM. */
  public static void main(String[] arguments) throws InterruptedException {
    // In some locales, %d gives digits that are invalid in SQL.
    Locale.setDefault(Locale.US);
    ProcessSupervisor supervisor = ProcessSupervisor.installHandlers();
    try {
      Peer peer =
          new Peer(
              new StateDirectory(Path.of(arguments[0])),
              Path.of(arguments[1]),
              DispatchMode.parseMode(System.getProperty(DISPATCH_PROPERTY, "auto")),
              Publishing.createClusterDefaults(
                  Publishing.Mode.valueOf(
                      System.getProperty(PUBLISH_PROPERTY, Publishing.Mode.LIVE.name())),
                  Integer.getInteger(MIRRORS_PROPERTY, 0)));
      supervisor.setShutdownAction(peer::close);
    } catch (PeerQueryException exception) {
      exitWithError(exception.getMessage());
    } catch (IOException exception) {
      exitWithError(exception.toString());
    } catch (RuntimeException exception) {
      LoggerFactory.getLogger(PeerMain.class).error("The peer failed to start", exception);
      exitWithError(exception.toString());
    }
    new CountDownLatch(1).await();
  }

  private static void exitWithError(@Nullable String message) {
    System.err.println("peerquery: " + message);
    System.exit(1);
  }
}
