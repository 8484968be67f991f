package org.peerquery.transport;

import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import org.jspecify.annotations.Nullable;

/** An address book that a test edits. Staged members appear at the next refresh. */
public final class StaticAddressBook implements AddressBook {
  private final Map<String, Member> members = new TreeMap<>();
  private final List<Member> stagedMembers = new CopyOnWriteArrayList<>();
  private final List<Runnable> listeners = new CopyOnWriteArrayList<>();
  private volatile List<Member> memberList = List.of();

  public synchronized void putMember(Member member) {
    members.put(member.name(), member);
    publishChange();
  }

  public synchronized void removeMember(String name) {
    members.remove(name);
    publishChange();
  }

  public void stageMember(Member member) {
    stagedMembers.add(member);
  }

  @Override
  public synchronized @Nullable Member findMember(String name) {
    return members.get(name);
  }

  @Override
  public List<Member> listMembers() {
    return memberList;
  }

  @Override
  public void addChangeListener(Runnable listener) {
    listeners.add(listener);
  }

  @Override
  public CompletableFuture<?> refreshMembers() {
    return CompletableFuture.runAsync(() -> stagedMembers.forEach(this::putMember));
  }

  private void publishChange() {
    memberList = List.copyOf(members.values());
    listeners.forEach(Runnable::run);
  }
}
