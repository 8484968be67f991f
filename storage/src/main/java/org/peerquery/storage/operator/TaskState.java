package org.peerquery.storage.operator;

import org.peerquery.storage.scheduler.WorkBudget;

/** What all goals of one task share. */
record TaskState(RowFetcher fetcher, WorkBudget budget, ResultCollector collector) {}
