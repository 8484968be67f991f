package org.peerquery.cli.query;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringWriter;
import org.junit.jupiter.api.Test;
import org.peerquery.model.Json;

class AnswerPrinterTest {
  private final StringWriter output = new StringWriter();

  @Test
  void csvKeepsTextFromBecomingFormulasAndNullApartFromEmptyText() throws IOException {
    CsvPrinter.printCsv(
        parseAnswer(
            "[[\"=1+1\", -5], [\" @x\", 0.00000001], [\"\", null], [\"a,\\\"b\\\"\\n\", 9007199254740993]]"),
        new PrintWriter(output));
    assertThat(output.toString())
        .isEqualTo(
            "\"a\",\"b\"\r\n\"'=1+1\",\"-5\"\r\n\"' @x\",\"0.00000001\"\r\n\"\",\r\n\"a,\"\"b\"\"\n\",\"9007199254740993\"\r\n");
  }

  @Test
  void csvTextIsNoFormulaUnderAnotherListSeparator() throws IOException {
    CsvPrinter.printCsv(
        parseAnswer("[[\"a;=1+1;$1\", \"\\t=1\"], [\"a\\r\\n@b\", \"a; b-c\"]]"),
        new PrintWriter(output));
    assertThat(output.toString())
        .isEqualTo("\"a\",\"b\"\r\n\"a;'=1+1;$1\",\"\t'=1\"\r\n\"a\r\n'@b\",\"a; b-c\"\r\n");
  }

  @Test
  void tableEscapesControlCharacters() throws IOException {
    AnswerPrinter.printTable(parseAnswer("[[\"\\u001b[2J\\nx\", null]]"), new PrintWriter(output));
    assertThat(output.toString().lines())
        .containsExactly(
            "a             b     (source)",
            "------------  ----  --------",
            "\\x1b[2J\\x0ax  NULL  jena");
  }

  private static JsonNode parseAnswer(String rows) throws IOException {
    return Json.MAPPER.readTree(
        "{\"columns\": [\"a\", \"b\"], \"sources\": [[\"jena\"]], \"rows\": " + rows + "}");
  }
}
