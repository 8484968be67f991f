package org.peerquery.record;

import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import org.peerquery.logic.Domain;
import org.peerquery.logic.Selection;
import org.peerquery.logic.SelectionCodec;
import org.peerquery.logic.Term;
import org.peerquery.logic.WordPattern;
import org.peerquery.wire.Messages;

/** Creates the cache keys of one request, and encodes each of its values once. Not thread-safe. */
public final class KeyEncoder {
  /** Bounds the lookups for a long text. */
  private static final int MAX_WORD_COUNT = 4;

  /** A search for a prefix mostly omits an ending. */
  private static final int MAX_OMITTED_LENGTH = 3;

  private final Map<Domain, ByteString> encodings = new HashMap<>();
  private final Map<Domain, List<ByteString>> widerEncodings = new HashMap<>();

  FetchKey encodeLocator(Locator locator) {
    return new FetchKey(locator.structure(), encodeDomains(locator.domains()));
  }

  /**
   * Lists keys that select at least the anchor rows of {@code locator}, and that other queries are
   * likely to have fetched: one of its branches, terms, words or prefixes, also without the tests
   * on the way. So the word {@code forster} in any role serves the sender {@code Forster, Georg}.
   *
   * @param isKnown selects the structures that have any entry
   */
  List<FetchKey> listWiderKeys(Locator locator, Predicate<Locator.Structure> isKnown) {
    JoinPath anchor = locator.structure().anchor();
    List<FetchKey> keys = new ArrayList<>();
    int domainIndex = 0;
    for (Locator.Branch branch : locator.structure().branches()) {
      List<Term> terms = branch.terms();
      List<Domain> domains = locator.domains().subList(domainIndex, domainIndex + terms.size());
      domainIndex += terms.size();
      JoinPath tested = branch.path();
      JoinPath untested = tested.getUntestedPath();
      for (JoinPath path : tested.equals(untested) ? List.of(tested) : List.of(tested, untested)) {
        if (terms.size() > 1) {
          keys.add(new FetchKey(createStructure(anchor, path, terms), encodeDomains(domains)));
        }
        for (int index = 0; index < terms.size(); index++) {
          Locator.Structure structure = createStructure(anchor, path, List.of(terms.get(index)));
          if (isKnown.test(structure)) {
            widerEncodings
                .computeIfAbsent(domains.get(index), this::encodeWiderDomains)
                .forEach(values -> keys.add(new FetchKey(structure, values)));
          }
        }
      }
    }
    keys.remove(encodeLocator(locator));
    return keys;
  }

  private static Locator.Structure createStructure(
      JoinPath anchor, JoinPath path, List<Term> terms) {
    return new Locator.Structure(anchor, List.of(new Locator.Branch(path, terms)));
  }

  /** Starts with {@code domain} itself. */
  private List<ByteString> encodeWiderDomains(Domain domain) {
    List<Domain> domains = new ArrayList<>(List.of(domain));
    List<WordPattern.Word> words =
        domain.listImpliedWords().stream().limit(MAX_WORD_COUNT).toList();
    words.forEach(word -> domains.add(Domain.ofWord(word)));
    for (WordPattern.Word word : words) {
      for (int omittedLength = 0; omittedLength <= MAX_OMITTED_LENGTH; omittedLength++) {
        addPrefix(word, omittedLength, domains);
      }
    }
    return domains.stream().distinct().map(this::encodeDomain).toList();
  }

  private static void addPrefix(WordPattern.Word word, int omittedLength, List<Domain> domains) {
    List<String> prefixes = new ArrayList<>();
    for (String spelling : word.spellings()) {
      int length = spelling.codePointCount(0, spelling.length()) - omittedLength;
      if (length < 1 || word.maxEditCount() > 0) {
        return;
      }
      prefixes.add(spelling.substring(0, spelling.offsetByCodePoints(0, length)));
    }
    domains.add(Domain.ofWord(new WordPattern.Word(prefixes, /* isPrefix= */ true)));
  }

  /** Concatenated messages are one message with all their filters. */
  private ByteString encodeDomains(List<Domain> domains) {
    ByteString values = ByteString.EMPTY;
    for (Domain domain : domains) {
      values = values.concat(encodeDomain(domain));
    }
    return values;
  }

  private ByteString encodeDomain(Domain domain) {
    return encodings.computeIfAbsent(
        domain,
        _ ->
            Messages.wrapBytes(
                SelectionCodec.encodeSelection(
                    new Selection(List.of(new Selection.Filter(0, domain)), null, 0))));
  }
}
