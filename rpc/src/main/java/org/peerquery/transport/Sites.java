package org.peerquery.transport;

import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Spreads roles and copies over the sites that members name. A member without a site counts as a
 * site of its own. See journal/sites.md.
 */
public final class Sites {
  private Sites() {}

  /**
   * Reorders {@code candidates} so that each prefix, together with {@code holders}, is spread as
   * evenly as possible. Equally suitable candidates keep their order.
   */
  public static List<Member> spreadMembers(List<Member> candidates, Collection<Member> holders) {
    Map<String, Integer> countsBySite = new HashMap<>();
    holders.forEach(holder -> countsBySite.merge(holder.offer().site(), 1, Integer::sum));
    Map<String, Integer> ranksByName = new HashMap<>();
    for (Member candidate : candidates) {
      String site = candidate.offer().site();
      ranksByName.put(
          candidate.name(), site.isEmpty() ? 1 : countsBySite.merge(site, 1, Integer::sum));
    }
    return candidates.stream()
        .sorted(Comparator.comparing(candidate -> ranksByName.getOrDefault(candidate.name(), 0)))
        .toList();
  }

  /** Returns how many of {@code members} fail with the site of {@code member}, or are it. */
  public static long countColocated(Collection<Member> members, Member member) {
    String site = member.offer().site();
    return members.stream()
        .filter(
            other ->
                site.isEmpty()
                    ? other.name().equals(member.name())
                    : other.offer().site().equals(site))
        .count();
  }

  public static long countSites(Collection<Member> members) {
    List<String> sites = members.stream().map(member -> member.offer().site()).toList();
    return sites.stream().filter(String::isEmpty).count()
        + sites.stream().filter(site -> !site.isEmpty()).distinct().count();
  }
}
