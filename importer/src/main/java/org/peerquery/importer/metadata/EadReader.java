package org.peerquery.importer.metadata;

import java.sql.SQLException;
import java.util.Set;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import org.peerquery.importer.metadata.RecordTable.Field;
import org.peerquery.importer.xml.ImportNotes;
import org.peerquery.importer.xml.XmlElement;
import org.peerquery.importer.xml.XmlReader;

/**
 * Streams the units of one finding aid in EAD 2002 or EAD3. Only the descriptions of the current
 * unit and its ancestors are in memory.
 */
final class EadReader {
  private static final Pattern COMPONENT_NAME = Pattern.compile("c(0[1-9]|1[0-2])?");
  private static final Set<String> COMPONENT_LISTS = Set.of("dsc", "dscgrp");

  /** A unit whose end tag has not been read. */
  private static final class OpenUnit {
    final @Nullable OpenUnit parent;
    final int position;

    /** Has the description that has been read so far, without components. */
    final XmlElement element;

    CatalogRecord record = new CatalogRecord();
    String id = "";
    int writtenPartCount = -1;
    int childCount;
    boolean isDraft;

    OpenUnit(@Nullable OpenUnit parent, XmlElement startTag) {
      this.parent = parent;
      this.position = parent == null ? 0 : ++parent.childCount;
      this.element = startTag;
    }
  }

  private final XmlReader reader;
  private final RecordWriter writer;
  private final String fileName;
  private final ImportNotes notes;
  private String findingAidId = "";
  private String findingAidUrl = "";

  EadReader(XmlReader reader, RecordWriter writer, String fileName, ImportNotes notes) {
    this.notes = notes;
    this.reader = reader;
    this.writer = writer;
    this.fileName = fileName;
  }

  /** Consumes the {@code ead} element. */
  void readFindingAid() throws SQLException {
    while (reader.nextChild()) {
      switch (reader.getName()) {
        case "eadheader", "control" -> {
          for (XmlElement id : reader.readElement().listDescendants(Set.of("eadid", "recordid"))) {
            findingAidId = id.getText().isEmpty() ? id.getAttribute("identifier") : id.getText();
            findingAidUrl = id.getAttribute("url", "instanceurl");
          }
        }
        case "archdesc" -> readUnit(null);
        default -> reader.skipElement();
      }
    }
  }

  private void readUnit(@Nullable OpenUnit parent) throws SQLException {
    OpenUnit unit = new OpenUnit(parent, reader.getStartTag());
    readContent(unit, true);
    if (unit.isDraft) {
      if (parent != null) {
        parent.childCount--;
      }
    } else if (unit.element.content().size() > unit.writtenPartCount) {
      writeUnit(unit);
    }
  }

  /** The notes within a list of components describe that list, and not the unit. */
  private void readContent(OpenUnit unit, boolean describesUnit) throws SQLException {
    while (reader.nextChild()) {
      String name = reader.getName();
      if (unit.isDraft) {
        reader.skipElement();
      } else if (COMPONENT_LISTS.contains(name)) {
        readContent(unit, false);
      } else if (COMPONENT_NAME.matcher(name).matches()) {
        if (unit.id.isEmpty()) {
          writeUnit(unit);
        }
        readUnit(unit);
      } else if (describesUnit && EadDescription.PART_NAMES.contains(name)) {
        addPart(unit, reader.readElement());
      } else {
        reader.skipElement();
      }
    }
  }

  private void addPart(OpenUnit unit, XmlElement part) {
    unit.element.content().add(part);
    if (EadDescription.marksDraft(part)) {
      if (!unit.id.isEmpty()) {
        throw reader.createError(
            "the status Draft follows the unit's components. Mark the unit with audience=\"internal\".");
      }
      unit.isDraft = true;
      notes.addWithdrawal(
          "drafts that were omitted with their components", reader.formatLocation());
    }
  }

  /** Runs before the first child, which needs the id, and again if more description follows. */
  private void writeUnit(OpenUnit unit) throws SQLException {
    CatalogRecord record = EadDescription.describeUnit(unit.element);
    if (unit.parent == null) {
      record.setDefault(Field.COLLECTION, record.getField(Field.TITLE));
    } else {
      record.parentId = unit.parent.id;
      record.position = unit.position;
      record.setDefault(Field.COLLECTION, unit.parent.record.getField(Field.COLLECTION));
      record.setDefault(Field.HOLDER, unit.parent.record.getField(Field.HOLDER));
    }
    record.setDefault(Field.URL, findingAidUrl);
    unit.record = record;
    unit.writtenPartCount = unit.element.content().size();
    if (!unit.id.isEmpty()) {
      writer.replaceRecord(unit.id, record);
      return;
    }
    unit.id = writer.addRecord(chooseId(unit), record);
    if (unit.parent == null) {
      findingAidId = unit.id;
    }
  }

  /** An id never depends on a position, so it survives the insertion of a sibling. */
  private String chooseId(OpenUnit unit) {
    String unitId = EadDescription.findUnitId(unit.element.getChild("did"));
    if (unit.parent == null) {
      return !findingAidId.isEmpty() ? findingAidId : !unitId.isEmpty() ? unitId : fileName;
    }
    String id = unit.element.getAttribute("id");
    if (id.isEmpty()) {
      id = unitId.isEmpty() ? unit.record.computeId() : unit.record.computeId(unitId);
    }
    return findingAidId + "." + id;
  }
}
