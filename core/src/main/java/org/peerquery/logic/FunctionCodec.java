package org.peerquery.logic;

import static org.peerquery.wire.LayoutCodec.VALUE_TYPES;
import static org.peerquery.wire.Messages.checkIndex;
import static org.peerquery.wire.Messages.convertAll;
import static org.peerquery.wire.PackedValues.packValue;
import static org.peerquery.wire.PackedValues.unpackNullableValue;
import static org.peerquery.wire.PackedValues.unpackValue;

import java.util.List;
import org.peerquery.model.ValueFunction;
import org.peerquery.model.ValueFunction.Arithmetic;
import org.peerquery.model.ValueFunction.ArithmeticOperator;
import org.peerquery.model.ValueFunction.Cast;
import org.peerquery.model.ValueFunction.Code;
import org.peerquery.model.ValueFunction.CodeList;
import org.peerquery.model.ValueFunction.FormatText;
import org.peerquery.model.ValueFunction.NullIf;
import org.peerquery.model.ValueFunction.OneWay;
import org.peerquery.model.ValueFunction.ParseText;
import org.peerquery.model.ValueFunction.PeriodFunction;
import org.peerquery.proto.FunctionProto;
import org.peerquery.wire.EnumCodec;
import org.peerquery.wire.Messages;

/** Converts a {@link ValueFunction} to and from function.proto. */
final class FunctionCodec {
  private static final EnumCodec<ArithmeticOperator, FunctionProto.Arithmetic.Operator> OPERATORS =
      new EnumCodec<>(ArithmeticOperator.class, FunctionProto.Arithmetic.Operator.class);
  private static final EnumCodec<OneWay, FunctionProto.OneWay> ONE_WAY_FUNCTIONS =
      new EnumCodec<>(OneWay.class, FunctionProto.OneWay.class);

  private static final EnumCodec<PeriodFunction, FunctionProto.PeriodFunction> PERIOD_FUNCTIONS =
      new EnumCodec<>(PeriodFunction.class, FunctionProto.PeriodFunction.class);

  private FunctionCodec() {}

  static FunctionProto.Function encodeFunction(ValueFunction function) {
    FunctionProto.Function.Builder encoded = FunctionProto.Function.newBuilder();
    switch (function) {
      case CodeList codeList ->
          encoded.setCodeList(
              FunctionProto.CodeList.newBuilder()
                  .addAllCodes(convertAll(codeList.codes(), FunctionCodec::encodeCode))
                  .setOtherwise(packValue(codeList.otherwise())));
      case NullIf nullIf -> encoded.setNullIf(packValue(nullIf.value()));
      case FormatText format ->
          encoded.setFormatText(
              FunctionProto.FormatText.newBuilder().addAllSegments(format.segments()));
      case ParseText parse ->
          encoded.setParseText(
              FunctionProto.ParseText.newBuilder()
                  .addAllSegments(parse.segments())
                  .setPlaceholderIndex(parse.placeholderIndex()));
      case Cast cast ->
          encoded.setCast(
              FunctionProto.Cast.newBuilder()
                  .setFrom(VALUE_TYPES.encodeConstant(cast.from()))
                  .setTo(VALUE_TYPES.encodeConstant(cast.to())));
      case Arithmetic arithmetic ->
          encoded.setArithmetic(
              FunctionProto.Arithmetic.newBuilder()
                  .setOperator(OPERATORS.encodeConstant(arithmetic.operator()))
                  .setOperand(packValue(arithmetic.operand()))
                  .setOperandFirst(arithmetic.operandFirst())
                  .setResultType(VALUE_TYPES.encodeConstant(arithmetic.resultType())));
      case PeriodFunction period ->
          encoded.setPeriodFunction(PERIOD_FUNCTIONS.encodeConstant(period));
      case OneWay oneWay -> encoded.setOneWay(ONE_WAY_FUNCTIONS.encodeConstant(oneWay));
    }
    return encoded.build();
  }

  static ValueFunction decodeFunction(FunctionProto.Function encoded) {
    return switch (encoded.getKindCase()) {
      case CODE_LIST ->
          new CodeList(
              convertAll(encoded.getCodeList().getCodesList(), FunctionCodec::decodeCode),
              unpackNullableValue(encoded.getCodeList().getOtherwise()));
      case NULL_IF -> new NullIf(unpackValue(encoded.getNullIf()));
      case FORMAT_TEXT -> new FormatText(List.copyOf(encoded.getFormatText().getSegmentsList()));
      case PARSE_TEXT -> {
        var parse = encoded.getParseText();
        yield new ParseText(
            List.copyOf(parse.getSegmentsList()),
            checkIndex(parse.getPlaceholderIndex(), parse.getSegmentsCount() - 1));
      }
      case CAST ->
          new Cast(
              VALUE_TYPES.decodeConstant(encoded.getCast().getFrom()),
              VALUE_TYPES.decodeConstant(encoded.getCast().getTo()));
      case ARITHMETIC -> {
        var arithmetic = encoded.getArithmetic();
        yield new Arithmetic(
            OPERATORS.decodeConstant(arithmetic.getOperator()),
            unpackValue(arithmetic.getOperand()),
            arithmetic.getOperandFirst(),
            VALUE_TYPES.decodeConstant(arithmetic.getResultType()));
      }
      case PERIOD_FUNCTION -> PERIOD_FUNCTIONS.decodeConstant(encoded.getPeriodFunction());
      case ONE_WAY -> ONE_WAY_FUNCTIONS.decodeConstant(encoded.getOneWay());
      case KIND_NOT_SET -> throw Messages.createUnknownError("value function");
    };
  }

  static void checkCall(ValueFunction function, int argumentCount) {
    if (argumentCount == 0 || !isWellFormed(function, argumentCount)) {
      throw Messages.createError(
          "invalid call of " + function + " with " + argumentCount + " arguments");
    }
  }

  private static FunctionProto.CodeList.Code encodeCode(Code code) {
    return FunctionProto.CodeList.Code.newBuilder()
        .setInput(packValue(code.input()))
        .setOutput(packValue(code.output()))
        .build();
  }

  private static Code decodeCode(FunctionProto.CodeList.Code code) {
    return new Code(unpackValue(code.getInput()), unpackNullableValue(code.getOutput()));
  }

  private static boolean isWellFormed(ValueFunction function, int argumentCount) {
    return switch (function) {
      case CodeList _, NullIf _, ParseText _, Cast _ -> argumentCount == 1;
      case Arithmetic arithmetic -> argumentCount == 1 && arithmetic.operand() instanceof Number;
      case FormatText format -> argumentCount == format.segments().size() - 1;
      case PeriodFunction period -> argumentCount <= (period == PeriodFunction.PERIOD ? 2 : 1);
      case OneWay oneWay ->
          switch (oneWay) {
            case CONCAT -> true;
            case LOWER, UPPER, TRIM, YEAR, PERIOD_YEAR -> argumentCount == 1;
            case SUBSTR -> argumentCount == 2 || argumentCount == 3;
            case SPLIT_PART, REPLACE -> argumentCount == 3;
          };
    };
  }
}
