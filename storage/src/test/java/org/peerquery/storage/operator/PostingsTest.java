package org.peerquery.storage.operator;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.ArrayList;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.peerquery.storage.MappedFiles;

class PostingsTest {
  @Test
  void visitsEachRangeOfATupleAcrossMappedSegments() throws Exception {
    Postings postings = new Postings(7);
    for (long rowId = 0; rowId < 60; rowId++) {
      assertThat(postings.addRow((int) (rowId % 3), rowId)).isTrue();
    }
    postings.finishRows();
    List<Long> expected = LongStream.range(0, 20).map(index -> 3 * index + 1).boxed().toList();
    for (int start = 0; start < expected.size(); start++) {
      for (int end = start; end <= expected.size(); end++) {
        List<Long> rowIds = new ArrayList<>();
        postings.visitRowIds(1, start, end - start, rowIds::add);
        assertThat(rowIds).isEqualTo(expected.subList(start, end));
      }
    }
  }

  @Test
  void damagedSegmentFailsTheRead() throws Exception {
    List<String> earlierMappings = MappedFiles.listDeletedMappings("peerquery-index");
    Postings postings = new Postings(2000);
    for (long rowId = 0; rowId <= 2000; rowId++) {
      assertThat(postings.addRow(1, rowId)).isTrue();
    }
    postings.finishRows();
    MappedFiles.zeroPages(
        MappedFiles.listDeletedMappings("peerquery-index").stream()
            .filter(line -> !earlierMappings.contains(line))
            .toList());

    assertThatThrownBy(() -> postings.visitRowIds(1, 0, 2001, _ -> {}))
        .hasMessageContaining("checksum");
  }

  @Test
  void rejectsARowIdThatExceedsItsBits() throws Exception {
    assertThat(new Postings(7).addRow(0, -1)).isFalse();
    assertThat(new Postings(7).addRow(0, 1L << 40)).isFalse();
  }
}
