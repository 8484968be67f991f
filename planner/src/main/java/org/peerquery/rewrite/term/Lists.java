package org.peerquery.rewrite.term;

import java.util.ArrayList;
import java.util.List;

/** List operations that the JDK lacks. */
public final class Lists {
  private Lists() {}

  public static <T> List<T> concatenateLists(List<? extends T> left, List<? extends T> right) {
    List<T> result = new ArrayList<>(left.size() + right.size());
    result.addAll(left);
    result.addAll(right);
    return result;
  }

  public static <T> List<T> copyWithout(List<T> list, int index) {
    List<T> result = new ArrayList<>(list);
    result.remove(index);
    return result;
  }
}
