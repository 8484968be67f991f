package org.peerquery.registry.node;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import org.peerquery.model.Deadline;
import org.peerquery.model.ErrorCode;
import org.peerquery.model.PeerQueryException;
import org.peerquery.registry.state.Directory;
import org.peerquery.registry.state.DurableFiles;
import org.peerquery.registry.state.FileStamp;
import org.peerquery.registry.state.RecordFile;
import org.peerquery.registry.upgrade.Version1Files;
import org.peerquery.transport.Address;
import org.peerquery.transport.AddressBook;
import org.peerquery.transport.Member;
import org.peerquery.transport.Releases;
import org.peerquery.transport.Role;

/**
 * This process's copy of the member directory. It is stored in the state directory, so that a
 * restarted peer authenticates others and serves them without asking a voter. Thread-safe.
 */
public final class MemberDirectory implements AddressBook {
  /** A moved member repeats its announcement until the directory has its address. */
  private static final long OVERRIDE_LIFETIME_MILLIS = 30_000;

  private final Path stateDirectory;
  private final List<Runnable> listeners = new CopyOnWriteArrayList<>();
  private final Map<String, AddressOverride> overrides = new ConcurrentHashMap<>();
  private volatile Index index;
  private volatile boolean isRemovalConfirmed;

  /** Whether the file lists only one member. */
  private volatile boolean isSoleMemberStored;

  /**
   * The file's second record: its writer's entry, with an address that the voters have not saved.
   */
  private List<Member> storedMovedMembers = List.of();

  private volatile Supplier<CompletableFuture<?>> refresher =
      () ->
          CompletableFuture.failedFuture(
              new PeerQueryException(ErrorCode.UNAVAILABLE, "the registry client is not running"));

  /**
   * An address that replaces that of {@code saved} until {@code expiry}, or until that entry
   * changes.
   *
   * @param isFirstHand whether the member itself announced it
   * @param expiry null for an address from the file, which no announcement renews
   */
  private record AddressOverride(
      Member saved, Member moved, boolean isFirstHand, @Nullable Deadline expiry) {}

  private record Index(
      Directory directory,
      Map<String, Member> membersByName,
      List<String> voters,
      int minimumRelease) {
    Index(Directory directory) {
      this(
          directory,
          directory.members().stream()
              .collect(Collectors.toUnmodifiableMap(Member::name, member -> member)),
          directory.listVoters().stream().map(Member::name).toList(),
          Releases.getMinimum(directory.members()));
    }
  }

  MemberDirectory(Path stateDirectory, Directory directory) {
    this.stateDirectory = stateDirectory;
    index = new Index(directory);
    isSoleMemberStored = directory.members().size() == 1;
  }

  /** Returns whether {@code stateDirectory} belongs to a peer that has joined a network. */
  public static boolean isStoredIn(Path stateDirectory) {
    return Files.exists(resolveFile(stateDirectory));
  }

  public static MemberDirectory loadDirectory(Path stateDirectory) throws IOException {
    Path file = resolveFile(stateDirectory);
    List<byte[]> records =
        isStoredIn(stateDirectory)
            ? Version1Files.upgradeDirectory(RecordFile.readReplicatedFile(file))
            : List.of();
    if (records.isEmpty()) {
      throw new PeerQueryException(
          ErrorCode.INVALID_CONFIGURATION,
          file
              + " is missing or damaged; run 'peerquery peer join' with an invitation, or copy the file from any member");
    }
    var loaded = new MemberDirectory(stateDirectory, Directory.decodeDirectory(records.getFirst()));
    if (records.size() > 1) {
      loaded.storedMovedMembers = Directory.decodeDirectory(records.get(1)).members();
    }
    return loaded;
  }

  /** Gives a member that lost its state directory the directory of another. It holds no secret. */
  public static void copyDirectory(Path sourceStateDirectory, Path targetStateDirectory)
      throws IOException {
    saveDirectory(targetStateDirectory, loadDirectory(sourceStateDirectory).getDirectory());
  }

  static void saveDirectory(Path stateDirectory, Directory directory) throws IOException {
    writeRecords(stateDirectory, directory.members().size() == 1, List.of(directory));
  }

  /**
   * Stores the directory, and {@code localAddress} if the voters have saved another one. Members
   * whose only gateway is {@code localName} learn its new address only from a copy of that file.
   */
  void saveFile(String localName, @Nullable Address localAddress) throws IOException {
    Index current = index;
    Member saved = current.membersByName.get(localName);
    boolean hasSoleMember = current.directory.members().size() == 1;
    // A restored file stays so until 'peer resume', also if a new address is added to it.
    boolean isRestored =
        isSoleMemberStored && new FileStamp(resolveFile(stateDirectory)).isFileRestored();
    writeRecords(
        stateDirectory,
        hasSoleMember && !isRestored,
        saved == null || localAddress == null || saved.address().equals(localAddress)
            ? List.of(current.directory)
            : List.of(
                current.directory,
                new Directory(
                    current.directory.version(), List.of(saved.replaceAddress(localAddress)))));
    isSoleMemberStored = hasSoleMember;
  }

  /** Returns whether the loaded file lacks {@code localAddress}, as saved or as unsaved. */
  boolean lacksStoredAddress(String localName, Address localAddress) {
    Member stored =
        storedMovedMembers.stream()
            .filter(member -> member.name().equals(localName))
            .findAny()
            .orElse(findSavedMember(localName));
    return stored != null && !stored.address().equals(localAddress);
  }

  /** Uses the unsaved address in a file that was copied from another member. */
  void applyStoredAddresses(String localName) {
    for (Member moved : storedMovedMembers) {
      Member saved = findSavedMember(moved.name());
      if (saved != null && !moved.name().equals(localName)) {
        overrides.put(
            moved.name(),
            new AddressOverride(saved, saved.replaceAddress(moved.address()), false, null));
      }
    }
  }

  /** No listed member can expose a backup of a file with one member, so that needs a stamp. */
  private static void writeRecords(Path stateDirectory, boolean isStamped, List<Directory> records)
      throws IOException {
    byte[] content =
        RecordFile.encodeFile(
            records.stream().map(record -> record.toProto().toByteArray()).toList());
    if (isStamped) {
      new FileStamp(resolveFile(stateDirectory))
          .replaceFile(target -> DurableFiles.replaceFile(target, content));
    } else {
      DurableFiles.replaceFile(resolveFile(stateDirectory), content);
    }
  }

  @Override
  public @Nullable Member findMember(String name) {
    AddressOverride override = findOverride(name);
    return override == null ? findSavedMember(name) : override.moved;
  }

  @Override
  public List<Member> listMembers() {
    return index.directory.members();
  }

  @Override
  public int getMinimumRelease() {
    return index.minimumRelease;
  }

  @Override
  public void addChangeListener(Runnable listener) {
    listeners.add(listener);
  }

  @Override
  public CompletableFuture<?> refreshMembers() {
    return refresher.get();
  }

  /** Returns the entry that the voters have saved, whatever address the member has announced. */
  public @Nullable Member findSavedMember(String name) {
    return index.membersByName.get(name);
  }

  /**
   * Returns {@code member} at the address that it has announced, if that replaces the given one.
   */
  Member resolveAddress(Member member) {
    AddressOverride override = findOverride(member.name());
    return override != null && override.saved.equals(member) ? override.moved : member;
  }

  /**
   * Makes the transport reach {@code name} at another address. It still requires the pinned key.
   */
  void overrideAddress(String name, Address address, boolean isFirstHand) {
    Member saved = findSavedMember(name);
    AddressOverride earlier = findOverride(name);
    if (saved == null || (earlier != null && earlier.isFirstHand && !isFirstHand)) {
      return;
    }
    Member moved = saved.replaceAddress(address);
    boolean changesAddress = !moved.equals(findMember(name));
    if (moved.equals(saved)) {
      overrides.remove(name);
    } else {
      overrides.put(
          name,
          new AddressOverride(
              saved, moved, isFirstHand, Deadline.afterMillis(OVERRIDE_LIFETIME_MILLIS)));
    }
    if (changesAddress) {
      listeners.forEach(Runnable::run);
    }
  }

  /** Lists the members that have themselves announced another address. */
  List<Member> listMovedMembers() {
    return overrides.keySet().stream()
        .map(this::findOverride)
        .filter(Objects::nonNull)
        .filter(AddressOverride::isFirstHand)
        .map(AddressOverride::moved)
        .toList();
  }

  private @Nullable AddressOverride findOverride(String name) {
    AddressOverride override = overrides.get(name);
    return override != null
            && (override.expiry == null || !override.expiry.isExpired())
            && override.saved.equals(findSavedMember(name))
        ? override
        : null;
  }

  /** Returns whether a later directory lacks this process's key, so that it cannot fetch that. */
  public boolean isRemovalConfirmed() {
    return isRemovalConfirmed;
  }

  void setRemovalConfirmed(boolean isConfirmed) {
    isRemovalConfirmed = isConfirmed;
  }

  Path getStateDirectory() {
    return stateDirectory;
  }

  Directory getDirectory() {
    return index.directory;
  }

  public long getVersion() {
    return index.directory.version();
  }

  List<String> listVoterNames() {
    return index.voters;
  }

  boolean hasRole(String name, Role role) {
    Member member = findMember(name);
    return member != null && member.hasRole(role);
  }

  void setRefresher(Supplier<CompletableFuture<?>> nextRefresher) {
    refresher = nextRefresher;
  }

  /** Takes {@code directory} if it is newer. */
  void offerDirectory(Directory directory) {
    synchronized (this) {
      if (directory.version() <= getVersion()) {
        return;
      }
      index = new Index(directory);
      // An override must not apply again if its member returns to the replaced address.
      overrides
          .values()
          .removeIf(override -> !override.saved.equals(findSavedMember(override.saved.name())));
    }
    listeners.forEach(Runnable::run);
  }

  private static Path resolveFile(Path stateDirectory) {
    return DurableFiles.resolveMemberFile(stateDirectory);
  }
}
