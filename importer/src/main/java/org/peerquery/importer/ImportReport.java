package org.peerquery.importer;

import java.util.List;
import java.util.Map;
import java.util.Set;
import org.peerquery.importer.metadata.RecordTable;
import org.peerquery.importer.spreadsheet.SpreadsheetImporter.ImportedTable;

/**
 * What an import wrote.
 *
 * @param recordTables the fixed layouts that XML documents gave
 * @param rowCounts by table of those layouts
 * @param notes what was omitted or could not be read
 */
public record ImportReport(
    List<ImportedTable> spreadsheetTables,
    Set<RecordTable> recordTables,
    Map<String, Long> rowCounts,
    List<String> notes) {}
