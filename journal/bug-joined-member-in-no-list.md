# Open: a member without a layout is in no list of an answer

- **Found by.** A model testing the core, with its checker.
- **Symptom.** Between `peer join` and the first saved layout, `covered`, `unreached` and `excluded` all omit the member. No row is wrong or missing, since no mapping can name it yet.
- **Cause.** The graph knows its peers by their layouts.
- **Fix.** Not tried. The graph would have to carry such members, and the coverage list them as `no_path`.
- **Test.** `AddressCommandTest.answerListsAMemberThatHasJoinedAndNotStarted` is expected to fail.
- **Script.** `joined_member_is_in_no_coverage_list.py`.
