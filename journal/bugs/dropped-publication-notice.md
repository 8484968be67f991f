# A notice during a publication was dropped

- **Found by.** A model reading `RegistryPublisher`.
- **Symptom.** In the test, a member learns that its saved layout has changed while the reply to its own publication is on the way. It did not publish again, so a copy's layout would have stayed.
- **Cause.** A running publication absorbed the notice, and was repeated only if the local layout had changed.
- **Fix.** A notice after the start of an attempt starts another.
- **Test.** `RegistryPublisherTest` fails without the fix.
- **Script.** None.
- **Cost.** A member's own change can cause one more round of requests that change nothing.
