package org.peerquery.dispatch;

/** Receives the encoded result of each target once, possibly before the calls have all started. */
interface ResultListener {
  void handleResult(int targetIndex, byte[] result);
}
