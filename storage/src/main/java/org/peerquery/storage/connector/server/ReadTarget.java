package org.peerquery.storage.connector.server;

/**
 * What a statement reads. A dialect adapts the statements of a target after one has failed.
 *
 * @param conditionColumn the index of the view's column that the statement tests, or -1
 * @param isRepeatable whether the reader can cheaply start again after it has read all rows
 */
record ReadTarget(String fromSql, int conditionColumn, boolean isRepeatable) {}
