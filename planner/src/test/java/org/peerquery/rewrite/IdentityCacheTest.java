package org.peerquery.rewrite;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

final class IdentityCacheTest {
  @Test
  void valueIsReusedOnlyForTheIdenticalInputs() {
    IdentityCache<Integer> cache = new IdentityCache<>();
    Object first = new ArrayList<>();
    Object equalToFirst = new ArrayList<>();
    assertThat(cache.getValue(List.of(first, first), () -> 1)).isEqualTo(1);
    assertThat(cache.getValue(List.of(equalToFirst, first), () -> 2)).isEqualTo(2);
    assertThat(cache.getValue(List.of(first, first), () -> 3)).isEqualTo(1);
    assertThat(cache.getValue(List.of(first, equalToFirst), () -> 4)).isEqualTo(4);
    assertThat(cache.getValue(List.of(first), () -> 5)).isEqualTo(5);
  }
}
