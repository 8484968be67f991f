# A member that had just joined answered that it is no member

- **Found by.** A model testing the operator's tools. 0.2.0 has it.
- **Symptom.** After an acknowledged join, first or repeated, queries at the member got 404 "is not a member in version N". At a snapshot member that lasted for the whole first export.
- **Cause.** A graph has a member only once its layout is saved, and the coordinator reports a missing layout as a missing member.
- **Fix.** The asking peer answers 503 `unavailable` and names the cause, if its directory lists it and the query names no version. A 503 from the coordinator would have counted as that coordinator's failure.
- **Test.** `QueryRouterTest.memberWithoutASavedLayoutIsUnavailableUnlessTheQueryNamesAVersion` failed before.
- **Script.** `joined_member_answers_404.py` with `live`, `snapshot` and `first`.
- **Cost.** A member that leaves can give that 503 until it has learned of its removal. Not timed.
