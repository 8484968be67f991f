package org.peerquery.server;

import static org.peerquery.server.JsonArrays.writeStrings;

import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.Locale;
import java.util.concurrent.CompletableFuture;
import org.peerquery.model.Manifest;
import org.peerquery.publish.PublishStatus;
import org.peerquery.publish.Publisher;
import org.peerquery.server.http.Access;
import org.peerquery.server.http.ApiResponse;
import org.peerquery.server.http.LocalFence;
import org.peerquery.server.http.Routes;
import org.peerquery.storage.snapshot.Snapshot;

/** The endpoints that publish this peer's snapshot and report on that. */
final class PublishRoutes {
  private PublishRoutes() {}

  static void addRoutes(Routes routes, Publisher publisher) {
    routes.addFencedRoute(
        "POST",
        "/v1/publish",
        new LocalFence(),
        _ -> publisher.requestPublish().thenApply(PublishRoutes::encodeReceipt));
    routes.addRoute(
        "GET",
        "/v1/publish",
        Access.ADMIN,
        _ -> CompletableFuture.completedFuture(encodeStatus(publisher.getStatus())));
  }

  private static ApiResponse encodeReceipt(Publisher.Receipt receipt) {
    return ApiResponse.ofFields(
        200,
        json -> {
          Manifest manifest = receipt.manifest();
          json.writeNumberField("data_version", receipt.change().dataVersion());
          writeStrings(json, "mirrors", manifest.mirrors().holders());
          json.writeNumberField("version", receipt.change().version());
          json.writeStringField(
              "snapshot_id",
              manifest.hasSnapshot() ? Snapshot.formatId(manifest.snapshotId()) : null);
          writeStrings(json, "warnings", receipt.change().warnings());
        });
  }

  private static ApiResponse encodeStatus(PublishStatus status) {
    return ApiResponse.ofFields(
        200,
        json -> {
          PublishStatus.Progress progress = status.progress();
          if (progress == null) {
            json.writeNullField("progress");
          } else {
            json.writeObjectFieldStart("progress");
            json.writeStringField("phase", progress.phase().name().toLowerCase(Locale.ROOT));
            json.writeNumberField("completed_count", progress.completedCount());
            json.writeNumberField("total_count", progress.totalCount());
            json.writeEndObject();
          }
          Instant next = status.nextPublishAt();
          json.writeStringField(
              "next_publish_at",
              next == null ? null : next.truncatedTo(ChronoUnit.SECONDS).toString());
          json.writeStringField("problem", status.problem());
        });
  }
}
