package org.peerquery.registry.voter;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.Random;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;
import org.peerquery.conformance.LocalNetwork;
import org.peerquery.execute.Answer;
import org.peerquery.execute.ExecutionLimits;
import org.peerquery.lint.ColumnReach;
import org.peerquery.lint.LintGraphValidator;
import org.peerquery.model.MappingGraph;
import org.peerquery.model.Query;
import org.peerquery.model.Row;
import org.peerquery.reference.CaseFile;
import org.peerquery.reference.ReferenceEvaluator;
import org.peerquery.registry.protocol.ChangeCommand;
import org.peerquery.registry.state.Change;
import org.peerquery.registry.state.Delta;
import org.peerquery.registry.state.GraphCompiler;
import org.peerquery.registry.state.HistoryCompactor;
import org.peerquery.registry.state.RegistryState;
import org.peerquery.transport.Member;

/** Changes layouts at the registry's validator, and asks the resulting graph in one process. */
final class RetainedLayoutTest {
  private final MappingValidator validator = new MappingValidator(new LintGraphValidator());
  private final SortedMap<String, CaseFile.Peer> peers = new TreeMap<>();
  private final Map<String, String> titleColumns = new TreeMap<>();
  private final GraphCompiler compiler = new GraphCompiler();
  private RegistryState state = RegistryState.EMPTY;

  /** The same versions, with the history dropped after each. */
  private RegistryState compactedState = RegistryState.EMPTY;

  @TempDir private Path directory;
  private int networkCount;

  private record Link(String source, String target, int minYear) {
    String getName() {
      return source + "_to_" + target;
    }
  }

  static IntStream listSeeds() {
    return IntStream.range(0, Integer.getInteger("peerquery.retained.seedCount", 6));
  }

  /** Renames and repairs change no meaning, so the first version gives all expected rows. */
  @ParameterizedTest
  @MethodSource("listSeeds")
  void renamesCostOnlyTheRowsOfTheirMembers(int seed) {
    Random random = new Random(seed * 7919L);
    List<String> names = List.of("a", "b", "c", "d", "e", "f");
    names.forEach(name -> renameTitle(name, "title"));
    Map<String, Link> links = new TreeMap<>();
    for (int index = 1; index < names.size(); index++) {
      String name = names.get(index);
      String parent = names.get(random.nextInt(index));
      for (Link link :
          List.of(
              new Link(name, parent, 1800 + random.nextInt(2)),
              new Link(parent, name, 1800 + random.nextInt(2)),
              new Link(name, names.get(random.nextInt(index)), 1802))) {
        links.putIfAbsent(link.getName(), link);
      }
    }
    links.values().forEach(this::saveLink);
    ReferenceEvaluator original;
    Query query;
    try (LocalNetwork network = openNetwork()) {
      original =
          ReferenceEvaluator.chaseNetwork(compileGraph(), network.getData().readStoredRows());
      query = network.parseQuery("a", "SELECT title, year FROM item", List.of());
    }
    Set<String> renamed = new HashSet<>();
    for (int step = 0; step < 8; step++) {
      List<String> brokenNames =
          new ArrayList<>(compileGraph().removeRetainedLinks().brokenMappings().keySet());
      String name = names.get(random.nextInt(names.size()));
      if (brokenNames.isEmpty() || (random.nextInt(3) == 0 && !renamed.contains(name))) {
        renamed.add(name);
        renameTitle(name, "title_" + step);
      } else {
        Link link = links.get(brokenNames.get(random.nextInt(brokenNames.size())));
        saveLink(link);
      }
      MappingGraph graph = compileGraph();
      try (LocalNetwork network = openNetwork()) {
        network.setGraph(graph);
        ReferenceEvaluator current =
            ReferenceEvaluator.chaseNetwork(graph, network.getData().readStoredRows());
        for (String asker : names) {
          Answer answer = network.executeQuery(asker, query, Map.of(), ExecutionLimits.DEFAULT);
          Set<String> covered = new HashSet<>(names);
          covered.removeAll(answer.unreached().keySet());
          assertThat(answer.rows())
              .containsExactlyInAnyOrderElementsOf(current.evaluateQuery(asker, query).rows())
              .isSubsetOf(original.evaluateQuery(asker, query).rows())
              .containsAll(original.restrictToOrigins(covered).evaluateQuery(asker, query).rows());
          if (graph.brokenMappings().values().stream()
              .noneMatch(broken -> broken.target().equals(asker) && broken.isTargetRetained())) {
            assertThat(answer.unreached().keySet())
                .as("step %d, asker %s: %s", step, asker, graph.brokenMappings())
                .isSubsetOf(renamed);
          }
        }
      }
    }
  }

  /** A broken mapping has the meaning of its last save. */
  @ParameterizedTest
  @MethodSource("listSeeds")
  void eachRowFollowsFromTheCurrentMeaningOfEachMapping(int seed) {
    Random random = new Random(seed * 104_729L);
    MeaningModel model = new MeaningModel(random);
    model.listPeers().forEach(peer -> savePeer(peer, model.createPeer(peer)));
    model.listMappings().forEach(name -> saveModelMapping(model, name));
    for (int step = 0; step < 14; step++) {
      List<String> brokenNames =
          List.copyOf(compileGraph().removeRetainedLinks().brokenMappings().keySet());
      int action = brokenNames.isEmpty() ? 0 : random.nextInt(7);
      if (action < 3) {
        String peer = action == 0 ? model.renameColumns() : model.changeDeclaration();
        savePeer(peer, model.createPeer(peer));
      } else if (action < 5) {
        saveModelMapping(model, model.changeMeaning());
      } else {
        saveModelMapping(model, brokenNames.get(random.nextInt(brokenNames.size())));
      }
      try (LocalNetwork network = openNetwork()) {
        network.setGraph(compileGraph());
        for (String asker : model.listPeers()) {
          Query query = network.parseQuery(asker, model.formatQuery(asker), List.of());
          Answer answer = network.executeQuery(asker, query, Map.of(), ExecutionLimits.DEFAULT);
          assertThat(answer.rows().stream().map(Row::toList))
              .as("step %d, asker %s, %s", step, asker, model)
              .isSubsetOf(model.listRows(asker, Set.of()))
              .containsAll(model.listRows(asker, answer.unreached().keySet()));
        }
      }
    }
  }

  private void saveModelMapping(MeaningModel model, String name) {
    saveMapping(model.getTarget(name), name, model.formatMapping(name));
  }

  @Test
  void repairThatDropsAFilterDoesNotReadTheEarlierLayout() {
    List.of("a", "b", "c").forEach(name -> renameTitle(name, "title"));
    List.of(new Link("a", "b", 0), new Link("b", "c", 1802)).forEach(this::saveLink);
    savePeer("b", new CaseFile.Peer("CREATE TABLE item (title TEXT)", "tables: all"));
    saveMapping("c", "b_to_c", "INSERT INTO c.item (title) SELECT title FROM b.item");
    Answer answer = askForRows("c", "SELECT title FROM item WHERE title LIKE 'a%'");
    assertThat(answer.rows()).isEmpty();
    assertThat(answer.unreached()).containsOnlyKeys("a");
  }

  @Test
  void repairForARenamedTableKeepsTheAnswerComplete() {
    List.of("a", "b", "c").forEach(name -> renameTitle(name, "title"));
    List.of(new Link("a", "b", 1802), new Link("b", "c", 0)).forEach(this::saveLink);
    savePeer("b", new CaseFile.Peer("CREATE TABLE work (title TEXT, year INTEGER)", "tables: all"));
    saveMapping(
        "c",
        "b_to_c",
        "-- Repaired.\nINSERT INTO c.item SELECT w.title, w.year FROM b.work w WHERE w.year >= 0");
    Answer answer = askForRows("c", "SELECT title FROM item WHERE title LIKE 'a%'");
    assertThat(listFirstCells(answer)).containsExactly("a 2");
    assertThat(answer.unreached()).isEmpty();
  }

  @Test
  void networkScopedMappingCanBeRepairedFirst() {
    List.of("a", "b", "c").forEach(name -> renameTitle(name, "title"));
    saveLink(new Link("a", "b", 0));
    String sql = "SET JOIN SCOPE NETWORK; INSERT INTO c.item (title) SELECT %s FROM b.item";
    saveMapping("c", "b_to_c", sql.formatted("title"));
    renameTitle("b", "caption");
    saveMapping("c", "b_to_c", sql.formatted("caption"));
    Answer answer = askForRows("c", "SELECT title FROM item WHERE title LIKE '% 0'");
    assertThat(listFirstCells(answer)).containsExactlyInAnyOrder("b 0", "c 0");
    assertThat(answer.unreached()).containsOnlyKeys("a");
  }

  @Test
  void recoveryKeepsTheMeaningOfABrokenMapping() {
    List.of("a", "b").forEach(name -> renameTitle(name, "title"));
    saveLink(new Link("a", "b", 0));
    renameTitle("a", "caption");
    state =
        RegistryState.createInitial(
            state.getVersion() + 1_000, HistoryCompactor.listNeededRevisions(state));
    compactedState = state;
    renameTitle("a", "title");
    assertThat(compileGraph().brokenMappings()).isEmpty();
  }

  @Test
  void columnReachFollowsARetainedLayout() {
    List.of("a", "b", "c").forEach(name -> renameTitle(name, "title"));
    List.of(new Link("a", "b", 0), new Link("b", "c", 0)).forEach(this::saveLink);
    renameTitle("b", "caption");
    ColumnReach.Report report = ColumnReach.describeMember(compileGraph(), "a");
    assertThat(report.memberCount()).isEqualTo(2);
    assertThat(report.columns().getFirst().reached()).isEqualTo(Map.of("c", List.of("item.title")));
  }

  @Test
  void renumberedCodeBreaksTheRulesThatNameIt() {
    String schema =
        """
        CREATE TABLE role (id INTEGER PRIMARY KEY, label TEXT);
        CREATE TABLE item (title TEXT, role_id INTEGER REFERENCES role (id));
        INSERT INTO role VALUES
        """;
    String config = "tables: all\ncode_tables: [role]";
    List.of("a", "c").forEach(name -> renameTitle(name, "title"));
    savePeer("b", new CaseFile.Peer(schema + "(1, 'sender'), (2, 'addressee')", config));
    saveMapping("b", "a_to_b", "INSERT INTO b.item SELECT title, 1 FROM a.item");
    Map.of(
            "equal", "title FROM b.item WHERE role_id = 1",
            "listed", "title FROM b.item WHERE role_id IN (1, 7)",
            "translated", "CASE role_id WHEN 1 THEN 'from' END FROM b.item",
            "own_key", "i.title FROM b.item i JOIN b.role r ON r.id = i.role_id WHERE r.id = 1",
            "labelled",
                "i.title FROM b.item i JOIN b.role r ON r.id = i.role_id WHERE r.label = 'sender'")
        .forEach((name, sql) -> saveMapping("c", name, "INSERT INTO c.item (title) SELECT " + sql));

    savePeer("b", new CaseFile.Peer(schema + "(1, 'sender'), (3, 'witness')", config));
    assertThat(compileGraph().brokenMappings()).isEmpty();

    savePeer("b", new CaseFile.Peer(schema + "(1, 'witness'), (3, 'sender')", config));
    assertThat(compileGraph().removeRetainedLinks().brokenMappings())
        .containsOnlyKeys("a_to_b", "equal", "listed", "translated", "own_key");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '"',
      textBlock =
          """
          (1, 'up', 'down'), (2, 'down', 'up') | label, note         | (1, 'down', 'up'), (2, 'up', 'down')         | true
          (1, 'up', 'down'), (2, 'down', 'up') | name, converse      | (1, 'down', 'up'), (2, 'up', 'down')         | true
          (1, 'up', 'down'), (2, 'down', 'up') | name, converse      | (1, 'up', 'down'), (2, 'down', 'up')         | false
          (1, 'up', 'down'), (2, 'down', 'up') | note, label         | (1, 'down', 'up'), (2, 'up', 'down')         | false
          (1, 'up', 'x'), (2, 'down', 'x')     | label, note, former | (1, 'down', 'x', 'up'), (2, 'up', 'x', NULL) | true
          (1, 'up', 'x'), (2, 'down', 'x')     | note, name          | (1, 'x', 'down'), (2, 'x', 'up')             | true
          (1, 'up', 'x'), (2, 'down', 'x')     | label               | (1, 'up'), (2, 'down')                       | false
          (1, 'up', NULL), (2, 'down', NULL)   | label, note         | (1, 'up', 'x'), (2, 'down', NULL)            | false
          (1, 'up', NULL), (2, 'down', NULL)   | label, weight       | (1, 'up', '7'), (2, 'down', '7')             | false
          (1, 'other', NULL), (2, 'other', 'x')| label, note         | (1, 'other', 'x'), (2, 'other', NULL)        | true
          """)
  void codeRowsAreComparedColumnByColumn(
      String rows, String laterColumns, String laterRows, boolean isBroken) {
    renameTitle("c", "title");
    savePeer("b", createRolePeer("label, note", rows));
    saveMapping(
        "c", "b_to_c", "INSERT INTO c.item (title) SELECT title FROM b.item WHERE role_id = 1");
    savePeer("b", createRolePeer(laterColumns, laterRows));
    assertThat(compileGraph().brokenMappings().containsKey("b_to_c")).isEqualTo(isBroken);
  }

  @ParameterizedTest
  @ValueSource(strings = {"CAST(role_id AS TEXT)", "'role ' || role_id"})
  void renumberedCodeBreaksTheRulesThatPassItsNumber(String output) {
    renameTitle("c", "title");
    savePeer("b", createRolePeer("label", "(1, 'sender'), (2, 'addressee')"));
    saveMapping("c", "b_to_c", "INSERT INTO c.item (title) SELECT " + output + " FROM b.item");
    savePeer(
        "d",
        new CaseFile.Peer("CREATE TABLE role (id INTEGER PRIMARY KEY, label TEXT)", "tables: all"));
    saveMapping("d", "b_to_d", "INSERT INTO d.role SELECT MAKE_KEY('role', id), label FROM b.role");
    savePeer("b", createRolePeer("label", "(1, 'sender'), (2, 'addressee'), (3, 'witness')"));
    assertThat(compileGraph().brokenMappings()).isEmpty();
    savePeer("b", createRolePeer("label", "(2, 'sender'), (1, 'addressee'), (3, 'witness')"));
    assertThat(compileGraph().removeRetainedLinks().brokenMappings()).containsOnlyKeys("b_to_c");
  }

  @Test
  void renamedColumnOfACodeTableHidesNoOtherMember() {
    List.of("a", "c").forEach(name -> renameTitle(name, "title"));
    savePeer("b", createRolePeer("label", "(1, 'sender'), (2, 'secret')"));
    saveMapping("b", "a_to_b", "INSERT INTO b.item SELECT title, 2 FROM a.item");
    saveMapping(
        "c",
        "b_to_c",
        "INSERT INTO c.item (title) SELECT r.label FROM b.item i JOIN b.role r ON r.id = i.role_id");
    String sql = "SELECT title FROM item WHERE title LIKE 's%'";
    savePeer("b", createRolePeer("name", "(1, 'sender'), (2, 'secret')"));
    Answer relayed = askForRows("c", sql);
    assertThat(listFirstCells(relayed)).containsExactly("secret");
    assertThat(relayed.unreached()).containsOnlyKeys("b");

    savePeer("b", createRolePeer("name", "(1, 'sender')"));
    Answer answer = askForRows("c", sql);
    assertThat(answer.rows()).isEmpty();
    assertThat(answer.unreached()).containsOnlyKeys("a", "b");
  }

  @Test
  @ExpectedToFail("the earlier code rows are gone once their version's retention has ended")
  void codeRenumberedUnderAnEarlierReleaseBreaksTheRulesThatNameIt() {
    renameTitle("c", "title");
    savePeer("b", createRolePeer("label", "(1, 'sender'), (2, 'addressee')"));
    saveMapping(
        "c", "b_to_c", "INSERT INTO c.item (title) SELECT title FROM b.item WHERE role_id = 1");
    peers.put("b", createRolePeer("label", "(2, 'sender'), (1, 'addressee')"));
    try (LocalNetwork network = openNetwork()) {
      // Release 1 saved this layout without a SuspensionChange.
      saveChanges(List.of(new Change.LayoutChange("b", network.getGraph().getLayout("b"))));
    }
    assertThat(compileGraph().brokenMappings()).containsKey("b_to_c");
  }

  @Test
  @ExpectedToFail("the layouts and mappings are the same as after a rename")
  void replacedColumnRelaysNoValueOfItsPredecessor() {
    List.of("a", "b", "c").forEach(name -> renameTitle(name, "title"));
    List.of(new Link("a", "b", 0), new Link("b", "c", 0)).forEach(this::saveLink);
    savePeer("b", new CaseFile.Peer("CREATE TABLE item (donor TEXT, year INTEGER)", "tables: all"));
    titleColumns.put("b", "donor");
    saveLink(new Link("b", "c", 0));
    assertThat(askForRows("c", "SELECT title FROM item WHERE title LIKE 'a%'").rows()).isEmpty();
  }

  /** The code table {@code role} has a key and the text columns in {@code columnNames}. */
  private static CaseFile.Peer createRolePeer(String columnNames, String rowSql) {
    return new CaseFile.Peer(
        """
        CREATE TABLE role (id INTEGER PRIMARY KEY, %s TEXT);
        CREATE TABLE item (title TEXT, role_id INTEGER REFERENCES role (id));
        INSERT INTO role VALUES %s
        """
            .formatted(columnNames.replace(",", " TEXT,"), rowSql),
        "tables: all\ncode_tables: [role]");
  }

  @Test
  void repairBetweenTwoChangedMembersHidesNoOtherMember() {
    List.of("a", "b", "c", "d").forEach(name -> renameTitle(name, "title"));
    List.of(new Link("a", "b", 0), new Link("b", "c", 0), new Link("c", "d", 0))
        .forEach(this::saveLink);
    renameTitle("b", "caption");
    renameTitle("c", "heading");
    saveLink(new Link("b", "c", 0));
    saveLink(new Link("c", "d", 0));
    assertThat(askForRows("d", "SELECT title FROM item").unreached()).doesNotContainKey("a");
  }

  @Test
  void suspendedOrDeletedRulesDoNotReturnWithARetainedLayout() {
    List.of("a", "b", "c").forEach(name -> renameTitle(name, "title"));
    saveLink(new Link("a", "b", 0));
    saveLink(new Link("b", "c", 0));
    renameTitle("b", "caption");
    saveLink(new Link("a", "b", 0));
    Answer relayed = askForRows("c", "SELECT title FROM item WHERE year = 1800");
    assertThat(listFirstCells(relayed)).containsExactlyInAnyOrder("a 0", "c 0");
    assertThat(relayed.unreached()).containsOnlyKeys("b");

    saveChanges(
        MappingValidator.validateSuspension(
                state, "b", new ChangeCommand.SuspendMapping("a_to_b", "wrong"))
            .changes());
    saveLink(new Link("a", "b", 1801));
    Answer answer = askForRows("c", "SELECT title FROM item WHERE year = 1800");
    assertThat(listFirstCells(answer)).containsExactly("c 0");
    assertThat(answer.unreached()).containsOnlyKeys("a", "b");
  }

  @Test
  void editOfMappingsThatFitTakesEffectBesideABrokenOne() {
    List.of("a", "b", "c", "d").forEach(name -> renameTitle(name, "title"));
    List.of(new Link("a", "b", 0), new Link("b", "c", 0), new Link("b", "d", 0))
        .forEach(this::saveLink);
    renameTitle("b", "caption");
    saveLink(new Link("a", "b", 1802));
    saveLink(new Link("b", "c", 0));
    Answer answer = askForRows("c", "SELECT title FROM item WHERE title LIKE 'a%'");
    assertThat(listFirstCells(answer)).containsExactly("a 2");
    assertThat(answer.unreached()).isEmpty();
  }

  @Test
  void retainedLayoutHasNoWithdrawnCodeRow() {
    String codes = "INSERT INTO kind VALUES ('L', 'letter')";
    saveCodedPeer("a", "title", "INSERT INTO item VALUES ('Ode', 'L'), ('Plan', 'S')");
    saveCodedPeer("b", "title", codes + ", ('S', 'secret')");
    saveCodedPeer("c", "title", "");
    saveMapping("b", "a_to_b", "INSERT INTO b.item (title, code) SELECT title, code FROM a.item");
    saveMapping(
        "c",
        "b_to_c",
        "INSERT INTO c.item (title, code) SELECT i.title, k.name FROM b.item i JOIN b.kind k ON k.code = i.code");
    saveCodedPeer("b", "caption", codes + ", ('S', 'secret')");
    Answer relayed = askForRows("c", "SELECT code FROM item");
    assertThat(listFirstCells(relayed)).containsExactlyInAnyOrder("letter", "secret");
    assertThat(relayed.unreached()).containsOnlyKeys("b");

    saveCodedPeer("b", "caption", codes);
    Answer answer = askForRows("c", "SELECT code FROM item");
    assertThat(listFirstCells(answer)).containsExactly("letter");
    assertThat(answer.unreached()).containsOnlyKeys("a", "b");
  }

  @Test
  void networkScopedMappingReadsNoRetainedLayout() {
    List.of("a", "b", "c").forEach(name -> renameTitle(name, "title"));
    saveLink(new Link("a", "b", 0));
    saveMapping(
        "c", "b_to_c", "SET JOIN SCOPE NETWORK; INSERT INTO c.item (year) SELECT year FROM b.item");
    renameTitle("b", "caption");
    assertThat(askForRows("c", "SELECT year FROM item").unreached()).containsOnlyKeys("a");
  }

  private static List<Object> listFirstCells(Answer answer) {
    return answer.rows().stream().map((Row row) -> row.get(0)).toList();
  }

  private Answer askForRows(String asker, String sql) {
    try (LocalNetwork network = openNetwork()) {
      network.setGraph(compileGraph());
      return network.executeQuery(
          asker, network.parseQuery(asker, sql, List.of()), Map.of(), ExecutionLimits.DEFAULT);
    }
  }

  /** Also checks that a restart without the history compiles the same graph. */
  private MappingGraph compileGraph() {
    MappingGraph graph =
        compiler.addRetainedLinks(state, compiler.compileGraph(state, state.getVersion()));
    RegistryState restarted = RegistryState.EMPTY.applyDelta(compactedState.createWholeDelta());
    GraphCompiler fresh = new GraphCompiler();
    assertThat(fresh.addRetainedLinks(restarted, fresh.compileGraph(restarted, state.getVersion())))
        .isEqualTo(graph);
    assertThat(dropHistory(state).createWholeDelta().revisions())
        .isEqualTo(compactedState.createWholeDelta().revisions());
    return graph;
  }

  private void renameTitle(String peer, String column) {
    titleColumns.put(peer, column);
    savePeer(
        peer,
        new CaseFile.Peer(
            """
            CREATE TABLE item (%2$s TEXT, year INTEGER);
            INSERT INTO item VALUES ('%1$s 0', 1800), ('%1$s 1', 1801), ('%1$s 2', 1802);
            """
                .formatted(peer, column),
            "tables: all"));
  }

  private void saveCodedPeer(String peer, String titleColumn, String rowSql) {
    savePeer(
        peer,
        new CaseFile.Peer(
            "CREATE TABLE item (%s TEXT, code TEXT); CREATE TABLE kind (code TEXT, name TEXT);"
                    .formatted(titleColumn)
                + rowSql,
            "tables: all\ncode_tables: [kind]"));
  }

  private void savePeer(String name, CaseFile.Peer peer) {
    if (peers.put(name, peer) == null) {
      saveChanges(
          List.of(new Change.MemberChange(name, new Member(name, "localhost", 1, Set.of(), name))));
    }
    try (LocalNetwork network = openNetwork(new TreeMap<>(Map.of(name, peer)))) {
      saveChanges(
          validator.validateLayout(state, name, network.getGraph().getLayout(name)).changes());
    }
  }

  private void saveLink(Link link) {
    saveMapping(
        link.target(),
        link.getName(),
        "INSERT INTO %s.item (%s, year) SELECT %s, year FROM %s.item WHERE year >= %d"
            .formatted(
                link.target(),
                titleColumns.get(link.target()),
                titleColumns.get(link.source()),
                link.source(),
                link.minYear()));
  }

  private void saveMapping(String target, String name, String sql) {
    var put =
        new ChangeCommand.PutMappings(Map.of(name, sql), OptionalLong.empty(), true, Set.of());
    saveChanges(validator.validatePut(state, target, put).changes());
  }

  private void saveChanges(List<Change> changes) {
    RegistryState next = state.appendVersion("a", 0, 0, changes);
    compactedState =
        dropHistory(compactedState.applyDelta(createDelta(state, next, compactedState)));
    state = next;
  }

  private static Delta createDelta(RegistryState base, RegistryState next, RegistryState target) {
    Delta delta = next.createDelta(base.getVersions());
    return new Delta(
        base.getVersion(),
        delta.version(),
        target.getOldestVersion(),
        delta.directoryVersion(),
        delta.revisions());
  }

  private static RegistryState dropHistory(RegistryState full) {
    long version = full.getVersion();
    return full.applyDelta(
        new Delta(version, version, version, full.getDirectory().version(), List.of()));
  }

  private LocalNetwork openNetwork() {
    return openNetwork(peers);
  }

  private LocalNetwork openNetwork(SortedMap<String, CaseFile.Peer> members) {
    return new LocalNetwork(
        new CaseFile("renames", null, members, new TreeMap<>(), List.of())
            .writeNetwork(directory.resolve("network" + networkCount++)));
  }
}
