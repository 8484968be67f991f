package org.peerquery.coordinate;

import com.fasterxml.jackson.core.JsonGenerator;
import java.io.IOException;
import org.peerquery.execute.Answer;
import org.peerquery.execute.ExportCursor;
import org.peerquery.execute.ExportPage;
import org.peerquery.model.Manifest;
import org.peerquery.model.Manifests;
import org.peerquery.model.Query;
import org.peerquery.model.SortKey;

/** Writes the field {@code export} of an answer, which openapi.yaml describes. */
record ExportWriter(ExportPage page, Manifests manifests) {
  void writeField(JsonGenerator json, Query query, Answer answer) throws IOException {
    json.writeObjectFieldStart("export");
    json.writeArrayFieldStart("next");
    for (ExportCursor cursor : page.getNextCursors()) {
      json.writeStartObject();
      json.writeStringField("peer", cursor.peer());
      json.writeStringField("cursor", cursor.formatCursor());
      json.writeEndObject();
    }
    json.writeEndArray();
    json.writeBooleanField("separable", page.isSeparable());
    json.writeObjectFieldStart("snapshots");
    for (String peer : answer.coverage().getPeers()) {
      Manifest manifest = manifests.findSnapshotManifest(peer);
      if (manifest != null) {
        json.writeStringField(peer, Long.toHexString(manifest.snapshotId()));
      }
    }
    json.writeEndObject();
    json.writeObjectFieldStart("states");
    for (String peer : answer.coverage().getPeers()) {
      Long stateId = page.findStateId(peer);
      if (stateId != null && manifests.findSnapshotManifest(peer) == null) {
        json.writeStringField(peer, Long.toHexString(stateId));
      }
    }
    json.writeEndObject();
    json.writeArrayFieldStart("order");
    for (SortKey key : query.orderBy()) {
      json.writeStartObject();
      json.writeNumberField("column", key.column());
      json.writeBooleanField("descending", key.descending());
      json.writeEndObject();
    }
    json.writeEndArray();
    json.writeNumberField("offset", query.offset());
    json.writeNumberField("limit", query.limit().orElse(Long.MAX_VALUE));
    json.writeEndObject();
  }
}
