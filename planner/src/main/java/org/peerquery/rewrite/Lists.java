package org.peerquery.rewrite;

import java.util.ArrayList;
import java.util.List;

/** List operations that the JDK lacks. */
final class Lists {
  private Lists() {}

  static <T> List<T> concatenateLists(List<? extends T> left, List<? extends T> right) {
    List<T> result = new ArrayList<>(left.size() + right.size());
    result.addAll(left);
    result.addAll(right);
    return result;
  }

  static <T> List<T> copyWithout(List<T> list, int index) {
    List<T> result = new ArrayList<>(list);
    result.remove(index);
    return result;
  }
}
