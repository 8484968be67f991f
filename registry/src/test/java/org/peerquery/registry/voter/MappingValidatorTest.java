package org.peerquery.registry.voter;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.peerquery.lint.LintGraphValidator;
import org.peerquery.lint.sample.RowSource;
import org.peerquery.model.BrokenMapping;
import org.peerquery.model.Column;
import org.peerquery.model.Deadline;
import org.peerquery.model.ErrorCode;
import org.peerquery.model.Layout;
import org.peerquery.model.Row;
import org.peerquery.model.Table;
import org.peerquery.model.ValueType;
import org.peerquery.registry.protocol.ChangeCommand;
import org.peerquery.registry.protocol.ChangeReply;
import org.peerquery.registry.protocol.ChangeRequest;
import org.peerquery.registry.state.Change;
import org.peerquery.registry.state.DeferredMappings;
import org.peerquery.registry.state.GraphCompiler;
import org.peerquery.registry.state.RegistryState;
import org.peerquery.registry.state.Revision;
import org.peerquery.sql.TestLayouts;
import org.peerquery.transport.Member;
import org.peerquery.transport.Message;

/** Each way into the graph gets the refusals of a single save. */
final class MappingValidatorTest {
  private static final Layout LAYOUT = createLayout("mark", ValueType.TEXT, null);
  private static final Layout RENAMED_LAYOUT = createLayout("shelf", ValueType.TEXT, null);
  private static final String PARTIES = "sender, recipient";
  private static final String SWAPPED_PARTIES = "recipient, sender";

  private static final String AMBIGUOUS_RULES =
      """
      INSERT INTO c.creator SELECT MAKE_KEY('l', mark), sender FROM b.letter;
      INSERT INTO c.addressee SELECT MAKE_KEY('l', mark), recipient FROM b.letter;
      """;
  private static final Layout PARTY_LAYOUT =
      TestLayouts.parseLayout("creator: id, name", "addressee: id, name");

  private final Map<String, List<List<Row>>> storedRows = new HashMap<>();
  private final MappingValidator validator =
      new MappingValidator(
          new LintGraphValidator(() -> RowSource.ofRows(storedRows), (_, _) -> {}));
  private RegistryState state = RegistryState.EMPTY;

  private static Layout createLayout(String lastColumn, ValueType type, Object defaultValue) {
    List<Column> columns = new ArrayList<>();
    for (String name : List.of("title", "sender", "recipient")) {
      columns.add(new Column(name, ValueType.TEXT, false, false, false, null));
    }
    columns.add(new Column(lastColumn, type, false, false, false, null, null, false, defaultValue));
    return new Layout(List.of(new Table("letter", columns)));
  }

  private static Layout createCodedLayout(String firstKind, String secondKind) {
    List<Column> columns = new ArrayList<>(LAYOUT.tables().getFirst().columns());
    columns.set(3, new Column("kind_id", ValueType.INTEGER, true, false, false, "kind"));
    Table kinds =
        new Table(
            "kind",
            List.of(
                new Column("id", ValueType.INTEGER, true, true, true, null),
                new Column("name", ValueType.TEXT, false, false, false, null)),
            List.of(0),
            List.of(),
            List.of(new Row(new Object[] {1L, firstKind}), new Row(new Object[] {2L, secondKind})),
            null);
    return new Layout(List.of(new Table("letter", columns), kinds));
  }

  private static String formatCopy(String source, String target, String parties) {
    return "INSERT INTO %s.letter (title, sender, recipient) SELECT title, %s FROM %s.letter"
        .formatted(target, parties, source);
  }

  @BeforeEach
  void addMembers() {
    for (String name : List.of("a", "b", "c")) {
      saveChanges(
          List.of(
              new Change.MemberChange(name, new Member(name, "localhost", 1, Set.of(), name)),
              new Change.LayoutChange(name, LAYOUT)));
    }
    storeLetter("Box 7");
  }

  private void storeLetter(Object lastCell) {
    storedRows.put(
        "a",
        List.of(
            List.of(new Row(new Object[] {"On Faust", "Goethe", "Zelter", lastCell})), List.of()));
  }

  private void saveChanges(List<Change> changes) {
    state = state.appendVersion("a", 0, 0, changes);
  }

  private void loadMappings(Map<String, String> sqlByName) {
    saveChanges(validator.validateBootstrap(state, sqlByName));
  }

  private void applyMappings(String author, Map<String, String> sqlByName, String... deletedNames) {
    saveChanges(
        validator
            .validatePut(
                state,
                author,
                new ChangeCommand.PutMappings(
                    sqlByName, OptionalLong.empty(), true, Set.of(deletedNames)))
            .changes());
  }

  private void changeLayout(String peer, Layout layout) {
    saveChanges(validator.validateLayout(state, peer, layout).changes());
  }

  private List<String> listProblems() {
    return new GraphCompiler()
        .compileGraph(state, state.getVersion()).brokenMappings().values().stream()
            .map(BrokenMapping::problem)
            .toList();
  }

  @Test
  void refusedThreadFailsOnlyItsChange() {
    LintGraphValidator failingValidator =
        new LintGraphValidator(
            () -> {
              throw new OutOfMemoryError("unable to create native thread");
            },
            (_, _) -> {});
    ChangeCommand put =
        new ChangeCommand.PutMappings(
            Map.of("ab", formatCopy("a", "b", SWAPPED_PARTIES)),
            OptionalLong.empty(),
            true,
            Set.of());
    PendingChange change =
        new PendingChange(
            new Message("b", "b", new byte[0], Deadline.afterMillis(60_000)),
            new ChangeRequest(1, false, put),
            new CompletableFuture<>());
    assertThat(new ChangeValidator(failingValidator, state).applyRequest(state, change, 0).reply())
        .isInstanceOfSatisfying(
            ChangeReply.Refused.class,
            refusal -> assertThat(refusal.code()).isEqualTo(ErrorCode.OVERLOADED));
  }

  @Test
  void twoMistakesInOneChangeDoNotExcuseEachOther() {
    loadMappings(
        Map.of(
            "ab",
            formatCopy("a", "b", PARTIES),
            "ac",
            formatCopy("a", "c", PARTIES),
            "ba",
            formatCopy("b", "a", PARTIES),
            "ca",
            formatCopy("c", "a", PARTIES)));
    assertThatThrownBy(
            () ->
                applyMappings(
                    "a",
                    Map.of(
                        "ba",
                        formatCopy("b", "a", SWAPPED_PARTIES),
                        "ca",
                        formatCopy("c", "a", SWAPPED_PARTIES))))
        .hasMessageContaining("round_trip");
  }

  @Test
  void renamedMappingIsNotRefusedForAnEarlierConflict() {
    String sql =
        "INSERT INTO b.letter (title, sender) SELECT l.title, m.sender FROM a.letter l, a.letter m";
    loadMappings(Map.of("old_name", sql));
    assertThatThrownBy(() -> applyMappings("b", Map.of("new_name", sql)))
        .hasMessageContaining("merged_records");
    applyMappings("b", Map.of("new_name", sql), "old_name");
  }

  @Test
  void onlyTheFirstLoadOfATargetSkipsTheRefusals() {
    loadMappings(Map.of("ab", formatCopy("a", "b", PARTIES)));
    var load =
        new ChangeCommand.PutMappings(
            Map.of("ba", formatCopy("b", "a", SWAPPED_PARTIES)), OptionalLong.empty(), false);
    assertThatThrownBy(() -> validator.validatePut(state, "a", load))
        .hasMessageContaining("round_trip");
    List<Revision> revisions = new ArrayList<>();
    state
        .listRevisionsInForce(state.getVersion())
        .forEach(revision -> revisions.add(Revision.createInitial("a", 0, revision.change())));
    revisions.add(DeferredMappings.createRevision("a", 0, "ba", load.sqlByName().get("ba")));
    state = RegistryState.createInitial(1, revisions);
    var editedLoad =
        new ChangeCommand.PutMappings(
            Map.of("ba", load.sqlByName().get("ba") + " "), OptionalLong.empty(), false);
    assertThatThrownBy(() -> validator.validatePut(state, "a", editedLoad))
        .hasMessageContaining("round_trip");
    assertThat(validator.validatePut(state, "a", load).changes()).hasSize(1);
    applyMappings("a", Map.of("ba", formatCopy("b", "a", PARTIES)));
    assertThatThrownBy(() -> validator.validatePut(state, "a", load))
        .hasMessageContaining("round_trip");
  }

  @Test
  void ambiguousKeyThatAnEarlierReleaseSavedIsBrokenUntilTheNextSave() {
    changeLayout("c", PARTY_LAYOUT);
    saveChanges(
        List.of(new Change.MappingChange("bc", "b", "c", AMBIGUOUS_RULES, OptionalLong.empty())));
    assertThat(listProblems()).singleElement().asString().contains("'bc'", "ambiguous_key");
    assertThatThrownBy(() -> applyMappings("c", Map.of("bc", AMBIGUOUS_RULES)))
        .hasMessageContaining("ambiguous_key");
    changeLayout("b", createLayout("mark", ValueType.INTEGER, null));
    assertThat(listProblems()).singleElement().asString().contains("ambiguous_key");
    applyMappings("c", Map.of("bc", "SET KEYS BY VALUE FOR 'l';" + AMBIGUOUS_RULES));
    assertThat(listProblems()).isEmpty();
  }

  @Test
  void firstLoadRefusesAnAmbiguousKey() {
    changeLayout("c", PARTY_LAYOUT);
    assertThatThrownBy(() -> loadMappings(Map.of("bc", AMBIGUOUS_RULES)))
        .hasMessageContaining("ambiguous_key");
    createNetworkWith(DeferredMappings.createRevision("c", 0, "bc", AMBIGUOUS_RULES));
    var load =
        new ChangeCommand.PutMappings(Map.of("bc", AMBIGUOUS_RULES), OptionalLong.empty(), false);
    assertThatThrownBy(() -> validator.validatePut(state, "c", load))
        .hasMessageContaining("ambiguous_key");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void ambiguousKeyOfAnEarlierFirstLoadIsBroken(boolean isDeferred) {
    changeLayout("c", PARTY_LAYOUT);
    Change change = new Change.MappingChange("bc", "b", "c", AMBIGUOUS_RULES, OptionalLong.empty());
    if (isDeferred) {
      createNetworkWith(DeferredMappings.createRevision("c", 0, "bc", AMBIGUOUS_RULES));
      saveChanges(List.of(change));
    } else {
      createNetworkWith(Revision.createInitial("c", 0, change));
    }
    assertThat(listProblems()).singleElement().asString().contains("'bc'", "ambiguous_key");
    applyMappings("c", Map.of("bc", "SET KEYS BY ROW;" + AMBIGUOUS_RULES));
    assertThat(listProblems()).isEmpty();
  }

  /** Replaces the state by a version 1 with all that is in force, and with {@code added}. */
  private void createNetworkWith(Revision added) {
    List<Revision> revisions = new ArrayList<>();
    state
        .listRevisionsInForce(state.getVersion())
        .forEach(revision -> revisions.add(Revision.createInitial("c", 0, revision.change())));
    revisions.add(added);
    state = RegistryState.createInitial(1, revisions);
  }

  @Test
  void refusesAConflictWithTheLastIntactRulesOfABrokenMapping() {
    loadMappings(Map.of("bc", formatCopy("b", "c", PARTIES) + " WHERE mark <> ''"));
    loadMappings(
        Map.of(
            "ab",
            formatCopy("a", "b", PARTIES)
                .replace("(title", "(mark, title")
                .replace("SELECT", "SELECT mark,")));
    changeLayout("b", RENAMED_LAYOUT);
    assertThatThrownBy(
            () -> applyMappings("a", Map.of("ca", formatCopy("c", "a", SWAPPED_PARTIES))))
        .hasMessageContainingAll("round_trip", "last intact rules")
        .hasMessageNotContaining("retained");
  }

  @Test
  void restoredMappingStaysBrokenWhileItWouldCloseARefusedCycle() {
    loadMappings(Map.of("ab", formatCopy("a", "b", PARTIES) + " WHERE mark <> ''"));
    changeLayout("a", RENAMED_LAYOUT);
    applyMappings("a", Map.of("ba", formatCopy("b", "a", SWAPPED_PARTIES)));
    changeLayout("b", RENAMED_LAYOUT);
    for (String peer : List.of("a", "b")) {
      changeLayout(peer, LAYOUT);
      assertThat(listProblems()).singleElement().asString().contains("'ab' conflicts");
    }
    applyMappings("a", Map.of("ba", formatCopy("b", "a", PARTIES)));
    applyMappings("b", Map.of("ab", formatCopy("a", "b", PARTIES) + " WHERE mark <> ''"));
    assertThat(listProblems()).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void overlappingBreaksKeepOnlyAnEarlierConflict(boolean isEarlierConflict) {
    Map<String, String> swap =
        Map.of("ba", formatCopy("b", "a", SWAPPED_PARTIES) + " WHERE title <> '' OR mark <> ''");
    loadMappings(Map.of("ab", formatCopy("a", "b", PARTIES) + " WHERE mark <> ''"));
    if (isEarlierConflict) {
      loadMappings(swap);
    }
    changeLayout("a", RENAMED_LAYOUT);
    if (!isEarlierConflict) {
      applyMappings("a", swap);
    }
    changeLayout("b", RENAMED_LAYOUT);
    changeLayout("a", LAYOUT);
    changeLayout("b", LAYOUT);
    assertThat(listProblems()).hasSize(isEarlierConflict ? 0 : 1);
  }

  @Test
  void renumberedCodeRowsBreakTheMappingThatWritesTheOldNumbers() {
    changeLayout("a", createCodedLayout("letter", "postcard"));
    loadMappings(
        Map.of(
            "ab",
                "INSERT INTO b.letter (title, mark) SELECT l.title, k.name FROM a.letter l JOIN a.kind k ON k.id = l.kind_id",
            "ba",
                "INSERT INTO a.letter (title, kind_id) SELECT title, CASE mark WHEN 'letter' THEN 1 WHEN 'postcard' THEN 2 END FROM b.letter"));
    storeLetter(2L);
    changeLayout("a", createCodedLayout("postcard", "letter"));
    assertThat(listProblems()).singleElement().asString().contains("'ba'");
  }

  @ParameterizedTest
  @ValueSource(strings = {"mark", "suppressed"})
  void defaultOfARetypedOrNewColumnIsChecked(String column) {
    loadMappings(Map.of("ab", formatCopy("a", "b", PARTIES), "ba", formatCopy("b", "a", PARTIES)));
    storeLetter(true);
    assertThatThrownBy(() -> changeLayout("a", createLayout(column, ValueType.BOOLEAN, false)))
        .hasMessageContainingAll("'defaults'", "round_trip");
  }

  @Test
  void limitsTheAlternativesOfAllMappingsIntoOneMember() {
    String rule =
        formatCopy("b", "a", PARTIES)
            + " WHERE title <> ''"
            + " AND (sender = 'x' OR mark = 'y')".repeat(8)
            + ";";
    String sql = rule.repeat(256);
    var load =
        new ChangeCommand.PutMappings(
            Map.of("first", sql, "second", sql, "third", rule), OptionalLong.empty(), false);
    assertThatThrownBy(() -> validator.validatePut(state, "a", load))
        .hasMessageContainingAll("alternatives", "131072");
  }
}
