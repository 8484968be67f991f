package org.peerquery.logic;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.peerquery.wire.Messages.parseMessage;

import com.google.protobuf.UnknownFieldSet;
import com.google.protobuf.WireFormat;
import java.math.BigDecimal;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;
import org.peerquery.model.Column;
import org.peerquery.model.Layout;
import org.peerquery.model.Row;
import org.peerquery.model.SortKey;
import org.peerquery.model.Table;
import org.peerquery.model.UnreachedReason;
import org.peerquery.model.ValueFunction;
import org.peerquery.model.ValueFunction.OneWay;
import org.peerquery.model.ValueType;
import org.peerquery.proto.SubqueryProto;
import org.peerquery.proto.SubqueryProto.Expressions.Kind;
import org.peerquery.wire.ByteFuzzer;
import org.peerquery.wire.Messages;

/** Tests the wire formats on messages that use each kind of function, domain and constraint. */
final class CodecTest {
  private static final Term TEXT = new Term.Variable(0);
  private static final Term NUMBER = new Term.Variable(1);
  private static final Domain RANGES =
      Domain.ofIntervals(
          List.of(
              new Interval(null, false, 3L, false),
              Interval.ofPoint(5L),
              new Interval(7L, true, null, false)));
  private static final Domain PATTERN = Domain.ofPattern(new LikePattern("a%", true, false));
  private static final Row ROW = new Row(new Object[] {"Ode", null, 1785L});
  private static final List<Term> CALLS =
      List.of(
          createCall(
              new ValueFunction.CodeList(
                  List.of(new ValueFunction.Code("a", 1L), new ValueFunction.Code("b", null)), 2L),
              TEXT),
          createCall(new ValueFunction.NullIf("?"), TEXT),
          createCall(new ValueFunction.FormatText(List.of("", ", ", "")), TEXT, TEXT),
          createCall(new ValueFunction.ParseText(List.of("gnd:", "/", ""), 1), TEXT),
          createCall(new ValueFunction.Cast(ValueType.INTEGER, ValueType.TEXT), NUMBER),
          createCall(
              new ValueFunction.Arithmetic(
                  ValueFunction.ArithmeticOperator.DIVIDE,
                  new BigDecimal("2.5"),
                  true,
                  ValueType.DECIMAL),
              NUMBER),
          createCall(OneWay.SUBSTR, createCall(OneWay.LOWER, TEXT), new Term.Constant(2L)));

  @Test
  void subqueryDecodesToItself() {
    Subquery subquery = createSubquery(CALLS);
    assertThat(GoalCodec.decodeSubquery(GoalCodec.encodeSubquery(subquery))).isEqualTo(subquery);
  }

  @Test
  void reportsDamagedSubqueriesAsMalformed() {
    ByteFuzzer.fuzzMutations(
        GoalCodec.encodeSubquery(createSubquery(CALLS)).getBytes(),
        bytes -> GoalCodec.decodeSubquery(new EncodedSubquery(bytes)));
  }

  @Test
  void reportsDamagedOutputSourcesAsMalformed() {
    List<Domain> domains =
        List.of(
            RANGES,
            PATTERN,
            Domain.ofPoints(List.of("1, 2", "3")),
            Domain.ofPoints(List.of(new BigDecimal("1.5"))));
    for (Term call : CALLS) {
      ByteFuzzer.fuzzMutations(
          GoalCodec.encodeSubquery(createSubquery(List.of(call))).getBytes(),
          bytes -> {
            for (Domain domain : domains) {
              var _ =
                  OutputSources.excludesFilters(
                      new EncodedSubquery(bytes),
                      -42,
                      List.of(new Selection.Filter(0, domain)),
                      (_, _, _) -> true);
            }
          });
    }
  }

  @Test
  void ignoresUnknownFieldsUnlessTheirRevisionIsRequired() {
    EncodedSubquery original = GoalCodec.encodeSubquery(createSubquery(CALLS));
    var newer = parseMessage(SubqueryProto.Subquery.parser(), original.getBytes()).toBuilder();
    newer
        .getExpressionsBuilder()
        .setUnknownFields(
            UnknownFieldSet.newBuilder()
                .addField(999, UnknownFieldSet.Field.newBuilder().addVarint(1).build())
                .build());
    assertThat(
            GoalCodec.encodeSubquery(
                GoalCodec.decodeSubquery(new EncodedSubquery(newer.build().toByteArray()))))
        .isEqualTo(original);

    newer.getHeaderBuilder().setRequiredRevision(99);
    assertThatThrownBy(
            () -> GoalCodec.decodeSubquery(new EncodedSubquery(newer.build().toByteArray())))
        .hasMessageContaining("unknown revision 99");
    byte[] selection =
        SubqueryProto.Selection.newBuilder().setRequiredRevision(99).build().toByteArray();
    assertThatThrownBy(() -> SelectionCodec.decodeSelection(selection))
        .hasMessageContaining("unknown revision 99");
  }

  @Test
  void subqueryRequiresThePeriodRevisionOnlyIfItReadsAPeriod() {
    Column period = new Column("written", ValueType.PERIOD, false, false, false, null);
    Column text = new Column("title", ValueType.TEXT, false, false, false, null);
    Conjunction part =
        new Conjunction(
            List.of(new Atom(0, new int[] {0, Atom.UNUSED}, false)), List.of(), List.of());
    Subquery subquery = new Subquery(1, List.of(new Goal(1, 0, part, List.of())));
    for (List<Column> columns : List.of(List.of(period, text), List.of(text, period))) {
      Layout layout = new Layout(List.of(new Table("letter", columns)));
      byte[] bytes = GoalCodec.encodeSubquery(subquery, layout).getBytes();
      assertThat(
              parseMessage(SubqueryProto.Subquery.parser(), bytes)
                  .getHeader()
                  .getRequiredRevision())
          .isEqualTo(columns.getFirst().equals(period) ? Messages.PERIOD_REVISION : 0);
    }
  }

  @Test
  @ExpectedToFail("the previous release accepts it, and reads no period in Herbst 1925")
  void subqueryOnAPeriodRequiresTheRevisionOfItsWordedSpellings() {
    Column period = new Column("written", ValueType.PERIOD, false, false, false, null);
    Conjunction part =
        new Conjunction(List.of(new Atom(0, new int[] {0}, false)), List.of(), List.of());
    Subquery subquery = new Subquery(1, List.of(new Goal(1, 0, part, List.of())));
    Layout layout = new Layout(List.of(new Table("letter", List.of(period))));
    byte[] bytes = GoalCodec.encodeSubquery(subquery, layout).getBytes();
    assertThat(
            parseMessage(SubqueryProto.Subquery.parser(), bytes).getHeader().getRequiredRevision())
        .isGreaterThan(Messages.NEAR_WORD_REVISION);
  }

  @Test
  void unknownFailureIsStillAFailure() {
    byte[] payload = SubqueryProto.Result.newBuilder().setFailureValue(999).build().toByteArray();
    assertThat(SelectionCodec.decodeResult(payload).failure())
        .isEqualTo(UnreachedReason.DATABASE_ERROR);
  }

  @Test
  void rejectsTermBeyondTheDepthLimit() {
    EncodedSubquery deepest = encodeNestedCalls(GoalCodec.MAX_TERM_DEPTH);
    assertThat(GoalCodec.encodeSubquery(GoalCodec.decodeSubquery(deepest))).isEqualTo(deepest);
    assertThatThrownBy(
            () -> GoalCodec.decodeSubquery(encodeNestedCalls(GoalCodec.MAX_TERM_DEPTH + 1)))
        .hasMessageContaining("nested deeper");
  }

  @Test
  void rejectsTermThatSharingMakesExponentiallyLarge() {
    var subquery = parseMessage(SubqueryProto.Subquery.parser(), encodeNestedCalls(0).getBytes());
    var expressions =
        SubqueryProto.Expressions.newBuilder()
            .addFunctions(FunctionCodec.encodeFunction(OneWay.CONCAT).toByteString())
            .addAllTuples(List.of(2, Kind.VARIABLE_VALUE, 0));
    for (int previous = 0; previous < 40; previous++) {
      expressions.addAllTuples(List.of(4, Kind.CALL_VALUE, 0, previous, previous));
    }
    byte[] payload = subquery.toBuilder().setExpressions(expressions).build().toByteArray();
    assertThatThrownBy(() -> GoalCodec.decodeSubquery(new EncodedSubquery(payload)))
        .hasMessageContaining("expand to more than");
  }

  @Test
  void goalsShareTheirPiecesHoweverTheyNumberVariables() {
    Goal first = createLetterGoal(0, 1, 2, 3, 1L);
    Goal renumbered = createLetterGoal(3, 0, 1, 2, 1L);
    Goal otherRole = createLetterGoal(2, 3, 0, 1, 2L);
    MergedSubquery merged =
        GoalCodec.decodeMergedSubquery(
            GoalCodec.encodeSubquery(new Subquery(0, List.of(first, renumbered, otherRole))));
    assertThat(merged.goals()).hasDimensions(2, 2);
    assertThat(merged.atoms()).hasSize(3);
    assertThat(merged.parts()).hasSize(3);
    assertThat(merged.extractGoal(0)).isEqualTo(first);
  }

  private static Goal createLetterGoal(int id, int title, int role, int name, long roleCode) {
    Conjunction letter =
        new Conjunction(
            List.of(new Atom(0, new int[] {id, title}, false)),
            List.of(),
            List.of(new Output(0, new Term.Variable(title))));
    Conjunction link =
        new Conjunction(
            List.of(new Atom(1, new int[] {id, role, name}, false)),
            List.of(
                new Constraint.Member(new Term.Variable(role), Domain.ofPoints(List.of(roleCode)))),
            List.of(new Output(1, new Term.Variable(name))));
    return new Goal(4, 2, letter, List.of(List.of(link)));
  }

  @Test
  void rejectsDeeplyNestedUnknownFields() {
    byte[] groupStarts = new byte[1 << 20];
    Arrays.fill(groupStarts, (byte) (15 << 3 | WireFormat.WIRETYPE_START_GROUP));
    assertThatThrownBy(() -> SelectionCodec.decodeSelection(groupStarts))
        .hasMessageContaining("too many levels of nesting");
  }

  @Test
  void selectionDecodesToItselfOrIsReportedAsMalformed() {
    Selection selection =
        new Selection(
            List.of(new Selection.Filter(0, PATTERN), new Selection.Filter(2, RANGES)),
            new Selection.Page(List.of(new SortKey(2, true)), ROW),
            16);
    byte[] payload = SelectionCodec.encodeSelection(selection);
    assertThat(SelectionCodec.decodeSelection(payload)).isEqualTo(selection);
    ByteFuzzer.fuzzMutations(payload, SelectionCodec::decodeSelection);
  }

  @Test
  void resultDecodesToItselfOrIsReportedAsMalformed() {
    SubqueryResult result = new SubqueryResult(List.of(ROW, ROW), true, UnreachedReason.ROW_LIMIT);
    byte[] payload = SelectionCodec.encodeResult(result);
    assertThat(SelectionCodec.decodeResult(payload)).isEqualTo(result);
    ByteFuzzer.fuzzMutations(payload, SelectionCodec::decodeResult);
  }

  private static EncodedSubquery encodeNestedCalls(int depth) {
    Term term = TEXT;
    for (int index = 0; index < depth; index++) {
      term = createCall(OneWay.TRIM, term);
    }
    return GoalCodec.encodeSubquery(createSubquery(List.of(term)));
  }

  private static Term createCall(ValueFunction function, Term... arguments) {
    return new Term.Call(function, List.of(arguments));
  }

  private static Subquery createSubquery(List<Term> outputTerms) {
    Conjunction required =
        new Conjunction(
            List.of(new Atom(0, new int[] {0, Atom.UNUSED, 1}, false)),
            List.of(
                new Constraint.Member(NUMBER, RANGES),
                new Constraint.Member(TEXT, Domain.NOT_NULL),
                new Constraint.Member(CALLS.getLast(), PATTERN),
                new Constraint.Equal(CALLS.getFirst(), NUMBER)),
            IntStream.range(0, outputTerms.size())
                .mapToObj(column -> new Output(column, outputTerms.get(column), List.of()))
                .toList());
    Term optional = new Term.Variable(2);
    Conjunction alternative =
        new Conjunction(
            List.of(new Atom(1, new int[] {0, 2}, false)),
            List.of(),
            List.of(
                new Output(
                    outputTerms.size(),
                    optional,
                    List.of(new Constraint.Member(optional, Domain.VALUES)))));
    return new Subquery(
        -42, List.of(new Goal(3, outputTerms.size() + 1, required, List.of(List.of(alternative)))));
  }
}
