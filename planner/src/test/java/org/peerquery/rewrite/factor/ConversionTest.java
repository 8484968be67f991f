package org.peerquery.rewrite.factor;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;
import org.peerquery.logic.Constraint;
import org.peerquery.logic.Domain;
import org.peerquery.logic.Output;
import org.peerquery.logic.OutputSources;
import org.peerquery.rewrite.term.Variables;

class ConversionTest {
  @Test
  void findsOnePreimagePerArgumentForConversionsThatShareATerm() {
    ConversionTable table = new ConversionTable();
    var guard = new Constraint.Member(Variables.getVariable(1), Domain.ofPoints(List.of("sent")));
    Conversion unary = table.getIdentity();
    Conversion binary =
        table.internOutput(new Output(0, Variables.getVariable(0), List.of(guard))).conversion();
    Domain filter = Domain.ofPoints(List.of("Weimar"));
    OutputSources.SourceTest test = (_, _, _) -> false;

    assertThat(unary.findPreimages(filter, test).byVariable()).containsExactly(filter);
    assertThat(binary.findPreimages(filter, test).byVariable()).containsExactly(filter, null);
    assertThat(unary.findPreimages(filter, test).byVariable()).containsExactly(filter);
  }
}
