package org.peerquery.server;

import static org.peerquery.server.JsonArrays.writeObjects;
import static org.peerquery.server.JsonArrays.writeStrings;

import com.fasterxml.jackson.core.JsonGenerator;
import java.io.IOException;
import java.time.Instant;
import org.peerquery.model.Manifest;
import org.peerquery.model.Manifests;
import org.peerquery.model.MirrorSet;
import org.peerquery.registry.ManifestRegistry;
import org.peerquery.server.http.Access;
import org.peerquery.server.http.ApiResponse;
import org.peerquery.server.http.Routes;
import org.peerquery.storage.snapshot.Snapshot;

/** Lists the age and the copies of snapshots, as the schema {@code Snapshot} of openapi.yaml. */
final class SnapshotRoutes {
  private SnapshotRoutes() {}

  static void addRoutes(Routes routes, ManifestRegistry registry) {
    routes.addRoute(
        "GET",
        "/v1/snapshots",
        Access.QUERY,
        call ->
            registry
                .readManifests(null, call.createReadDeadline())
                .thenApply(
                    manifests ->
                        ApiResponse.ofFields(
                            200,
                            json -> {
                              json.writeNumberField("data_version", manifests.dataVersion());
                              writeSnapshots(json, manifests);
                            })));
  }

  static void writeSnapshots(JsonGenerator json, Manifests manifests) throws IOException {
    writeObjects(
        json,
        "snapshots",
        manifests.listSnapshotManifests(),
        manifest -> writeSnapshot(json, manifest));
  }

  static void writeSnapshot(JsonGenerator json, Manifest manifest) throws IOException {
    MirrorSet mirrors = manifest.mirrors();
    json.writeStringField("peer", manifest.member());
    json.writeStringField("id", Snapshot.formatId(manifest.snapshotId()));
    json.writeNumberField("data_version", manifest.version());
    json.writeStringField(
        "published_at", Instant.ofEpochMilli(manifest.exportedAtMillis()).toString());
    json.writeNumberField(
        "age_seconds",
        Math.max(0, System.currentTimeMillis() - manifest.exportedAtMillis()) / 1000);
    json.writeNumberField("byte_count", manifest.byteCount());
    writeStrings(json, "mirrors", mirrors.holders());
    writeStrings(
        json,
        "pending_mirrors",
        mirrors.assigned().stream().filter(name -> !mirrors.holders().contains(name)).toList());
    json.writeNumberField(
        "missing_mirror_count", Math.max(0, mirrors.targetCount() - mirrors.assigned().size()));
    json.writeBooleanField("suspended", manifest.isSuspended());
  }
}
