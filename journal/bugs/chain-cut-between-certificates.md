# A chain that was cut between two certificates replaced the working one

- **Found by:** a model that read the check for an unfinished certificate.
- **How it showed:** After a renewal that wrote only the first certificate, the peer served it without its intermediate.
- **Cause:** Such a file is valid PEM.
- **Fix:** A renewal is refused if it has fewer intermediates than the chain in use, and ends below a root that neither that chain nor Java's trust store names. At a start there is no earlier chain, and the file equals that of a private authority without intermediates, so it is accepted.
- **Test:** `RenewableTlsContextTest.chainThatIsCutAfterItsFirstCertificateReplacesNoCompleteOne` failed before.
- **Cost:** A change to a shorter chain of another private authority needs its root appended, or a restart.
