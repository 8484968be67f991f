package org.peerquery.logic;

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
import org.peerquery.model.ValueType;
import org.peerquery.wire.ByteReader;
import org.peerquery.wire.ByteWriter;

/** The wire format of a {@link ValueFunction}. */
final class FunctionCodec {
  private enum Tag {
    CODE_LIST,
    NULL_IF,
    FORMAT_TEXT,
    PARSE_TEXT,
    CAST,
    ARITHMETIC,
    ONE_WAY
  }

  private FunctionCodec() {}

  static void writeFunction(ByteWriter writer, ValueFunction function) {
    switch (function) {
      case CodeList codeList -> {
        writer.writeEnum(Tag.CODE_LIST);
        writer.writeList(
            codeList.codes(),
            code -> {
              writer.writeValue(code.input());
              writer.writeValue(code.output());
            });
        writer.writeValue(codeList.otherwise());
      }
      case NullIf nullIf -> {
        writer.writeEnum(Tag.NULL_IF);
        writer.writeValue(nullIf.value());
      }
      case FormatText format -> {
        writer.writeEnum(Tag.FORMAT_TEXT);
        writer.writeList(format.segments(), writer::writeString);
      }
      case ParseText parse -> {
        writer.writeEnum(Tag.PARSE_TEXT);
        writer.writeList(parse.segments(), writer::writeString);
        writer.writeVarint(parse.placeholderIndex());
      }
      case Cast cast -> {
        writer.writeEnum(Tag.CAST);
        writer.writeEnum(cast.from());
        writer.writeEnum(cast.to());
      }
      case Arithmetic arithmetic -> {
        writer.writeEnum(Tag.ARITHMETIC);
        writer.writeEnum(arithmetic.operator());
        writer.writeValue(arithmetic.operand());
        writer.writeBoolean(arithmetic.operandFirst());
        writer.writeEnum(arithmetic.resultType());
      }
      case OneWay oneWay -> {
        writer.writeEnum(Tag.ONE_WAY);
        writer.writeEnum(oneWay);
      }
    }
  }

  /** Reads a function, and checks that it takes {@code argumentCount} arguments. */
  static ValueFunction readFunction(ByteReader reader, int argumentCount) {
    ValueFunction function =
        switch (reader.readEnum(Tag.values())) {
          case CODE_LIST ->
              new CodeList(
                  reader.readList(() -> new Code(reader.readValue(), reader.readNullableValue())),
                  reader.readNullableValue());
          case NULL_IF -> new NullIf(reader.readValue());
          case FORMAT_TEXT -> new FormatText(reader.readList(reader::readString));
          case PARSE_TEXT -> {
            List<String> segments = reader.readList(reader::readString);
            yield new ParseText(segments, reader.readIndex(segments.size() - 1));
          }
          case CAST ->
              new Cast(reader.readEnum(ValueType.values()), reader.readEnum(ValueType.values()));
          case ARITHMETIC ->
              new Arithmetic(
                  reader.readEnum(ArithmeticOperator.values()),
                  reader.readValue(),
                  reader.readBoolean(),
                  reader.readEnum(ValueType.values()));
          case ONE_WAY -> reader.readEnum(OneWay.values());
        };
    if (argumentCount == 0 || !isWellFormed(function, argumentCount)) {
      throw reader.createError(
          "invalid call of " + function + " with " + argumentCount + " arguments");
    }
    return function;
  }

  private static boolean isWellFormed(ValueFunction function, int argumentCount) {
    return switch (function) {
      case CodeList _, NullIf _, ParseText _, Cast _ -> argumentCount == 1;
      case Arithmetic arithmetic -> argumentCount == 1 && arithmetic.operand() instanceof Number;
      case FormatText format -> argumentCount == format.segments().size() - 1;
      case OneWay oneWay ->
          switch (oneWay) {
            case CONCAT -> true;
            case LOWER, UPPER, TRIM -> argumentCount == 1;
            case SUBSTR -> argumentCount == 2 || argumentCount == 3;
            case SPLIT_PART, REPLACE -> argumentCount == 3;
          };
    };
  }
}
