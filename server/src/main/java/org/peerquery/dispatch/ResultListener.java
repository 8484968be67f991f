package org.peerquery.dispatch;

/** Receives the encoded result of each target once, possibly before the calls have all started. */
interface ResultListener {
  /** {@code isCached} says that the result was not read after the call began. */
  void handleResult(int targetIndex, byte[] result, boolean isCached);
}
