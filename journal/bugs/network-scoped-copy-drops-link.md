# A network-scoped copy crossed two archives' letters

- **Found by:** a model testing the fixes of keys.
- **How it showed:** A network-scoped mapping copied `letter` and `party`, whose key was `peer_scoped`, into a layout without that foreign key. Two archives had one shelfmark, and a `complete` answer had 4 pairs for 2.
- **Cause:** `InheritedLinks` passed no link on under network scope. The mapping unites all paths into one, so the copied column then joined by value across archives.
- **Fix:** Such a mapping inherits the declared links of its source's `peer_scoped` keys.
- **Changed answers:** Those copies keep the archives apart. The compiled rules of 3,622 generated and example mappings are unchanged.
- **Test:** The case `key_copied_under_network_scope`.
- **Script:** That case and `explore_undeclared.py` on processes failed before and pass now.
- **Cost:** Not timed.
- **Mixed releases:** A coordinator on 0.2.0 still crosses these rows. With the coordinators upgraded, members on 0.2.0 give the right answer.
