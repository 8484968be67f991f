package org.peerquery.model;

import java.util.AbstractSet;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Iterator;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A set that only grows, and numbers its elements in the order of insertion. Not thread-safe.
 *
 * <p>Its hash table holds no references. The garbage collector would copy a {@code HashSet}'s nodes
 * and scan its whole table after random insertions; see journal/feature-timings.md.
 */
public final class IndexedSet<T> extends AbstractSet<T> {
  private final List<T> elements = new ArrayList<>();

  /** A used slot holds a hash in its high half, and the element's index plus 1 in its low half. */
  private long[] slots = new long[4];

  /** Adds {@code element} unless an equal one is present, and returns the index of either. */
  public int addElement(T element) {
    int hash = element.hashCode();
    int slot = findSlot(hash, element);
    if (slots[slot] != 0) {
      return (int) slots[slot] - 1;
    }
    elements.add(element);
    slots[slot] = (long) hash << Integer.SIZE | elements.size();
    if (2 * elements.size() > slots.length) {
      growTable();
    }
    return elements.size() - 1;
  }

  /** Returns -1 if {@code element} is absent. */
  public int findIndex(Object element) {
    return (int) slots[findSlot(element.hashCode(), element)] - 1;
  }

  /** Returns a copy, in the order of insertion. */
  public List<T> listElements() {
    return new ArrayList<>(elements);
  }

  public T getElement(int index) {
    return elements.get(index);
  }

  @Override
  public boolean contains(@Nullable Object element) {
    return element != null && findIndex(element) >= 0;
  }

  @Override
  public Iterator<T> iterator() {
    return Collections.unmodifiableList(elements).iterator();
  }

  @Override
  public int size() {
    return elements.size();
  }

  /** Returns the slot of {@code element}, or a free one if it is absent or null. */
  private int findSlot(int hash, @Nullable Object element) {
    int mask = slots.length - 1;
    int slot = (hash * 0x9E3779B9) >>> Integer.numberOfLeadingZeros(mask);
    // Steps of 1, 2, 3 and so on visit every slot of a table whose length is a power of two.
    for (int step = 1; slots[slot] != 0; step++) {
      if ((int) (slots[slot] >>> Integer.SIZE) == hash
          && elements.get((int) slots[slot] - 1).equals(element)) {
        break;
      }
      slot = (slot + step) & mask;
    }
    return slot;
  }

  private void growTable() {
    long[] oldSlots = slots;
    slots = new long[2 * oldSlots.length];
    for (long entry : oldSlots) {
      if (entry != 0) {
        slots[findSlot((int) (entry >>> Integer.SIZE), null)] = entry;
      }
    }
  }
}
