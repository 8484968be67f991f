package org.peerquery.server;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.peerquery.searchbox.SearchBox;
import org.peerquery.storage.SqliteFixture;
import org.peerquery.storage.catalog.Catalog;
import org.peerquery.transport.Member;
import org.peerquery.transport.Role;

class SearchBoxRequestsTest {
  @Test
  void searchesRecordsOnceTheCoordinatorIsUpgraded(@TempDir Path directory) throws Exception {
    Catalog catalog =
        SqliteFixture.createCatalog(directory, "CREATE TABLE unit (title TEXT)", "tables: all");
    List<Member> members =
        new ArrayList<>(List.of(createMember(Role.COORDINATOR, 1), createMember(Role.VOTER, 1)));
    SearchBoxRequests requests =
        new SearchBoxRequests(catalog::getLayout, () -> members, catalog.getConfig().searchBox());
    SearchBox.Request request = new SearchBox.Request("a", Map.of(), List.of(), List.of());
    assertThat(requests.getBox().createQueries(request).values())
        .allSatisfy(query -> assertThat(query.sql()).contains("SEARCH((unit.title), ?)"));

    members.set(0, createMember(Role.COORDINATOR, 2));
    assertThat(requests.getBox().createQueries(request).values())
        .allSatisfy(query -> assertThat(query.sql()).contains("SEARCH((unit.title), ?, unit)"));
  }

  private static Member createMember(Role role, int releaseNumber) {
    return Member.fromProto(
        new Member(role.name(), "localhost", 1, Set.of(role), "fingerprint")
            .toProto().toBuilder().setReleaseNumber(releaseNumber).build());
  }
}
