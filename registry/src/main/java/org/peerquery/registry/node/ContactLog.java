package org.peerquery.registry.node;

import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.OptionalInt;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import org.peerquery.proto.RegistryProto;

/**
 * When each member last polled a voter. Logs are exchanged as ages, so they need no common clock.
 * They are kept only in memory. Thread-safe.
 */
final class ContactLog {
  private static final int MAX_RELEASE_LENGTH = 64;

  private final Map<String, Contact> contactsByMember = new ConcurrentHashMap<>();

  /** {@code releaseNumber} is empty if the contact came through a voter that drops it. */
  record Contact(long nanoTime, String release, OptionalInt releaseNumber, boolean lacksSnapshot) {
    Contact {
      release = release.substring(0, Math.min(release.length(), MAX_RELEASE_LENGTH));
    }

    Duration getAge() {
      return Duration.ofNanos(System.nanoTime() - nanoTime);
    }

    RegistryProto.SurveyReply.Contact toProto(String member) {
      var contact =
          RegistryProto.SurveyReply.Contact.newBuilder()
              .setMember(member)
              .setAgeMillis(getAge().toMillis())
              .setRelease(release)
              .setLacksSnapshot(lacksSnapshot);
      releaseNumber.ifPresent(contact::setReleaseNumber);
      return contact.build();
    }
  }

  void recordContact(String member, Contact contact) {
    contactsByMember.merge(
        member, contact, (known, other) -> other.nanoTime - known.nanoTime > 0 ? other : known);
  }

  /**
   * Counts the ages from {@code requestNanos}, so that an exchange never makes a contact more
   * recent.
   */
  void mergeContacts(List<RegistryProto.SurveyReply.Contact> contacts, long requestNanos) {
    contacts.forEach(
        contact ->
            recordContact(
                contact.getMember(),
                new Contact(
                    requestNanos - TimeUnit.MILLISECONDS.toNanos(contact.getAgeMillis()),
                    contact.getRelease(),
                    contact.hasReleaseNumber()
                        ? OptionalInt.of(contact.getReleaseNumber())
                        : OptionalInt.empty(),
                    contact.getLacksSnapshot())));
  }

  @Nullable Contact findContact(String member) {
    return contactsByMember.get(member);
  }

  void removeMembers(Predicate<String> condition) {
    contactsByMember.keySet().removeIf(condition);
  }

  List<RegistryProto.SurveyReply.Contact> encodeContacts() {
    return contactsByMember.entrySet().stream()
        .map(entry -> entry.getValue().toProto(entry.getKey()))
        .toList();
  }
}
