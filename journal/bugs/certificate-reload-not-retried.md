# A failed reload of the certificate was not repeated

- **Found by.** A model testing the operator's tools, as a lead.
- **Symptom.** After one read had met the limit on open files, the peer kept its old certificate.
- **Cause.** The attributes of the files counted as loaded before the load.
- **Fix.** Each check repeats a failed load, and logs it once for each state of the files.
- **Test.** `CertificateRetryTest`.
- **Script.** `certificate_reload_is_not_retried.py` exits with 1 before the fix, and with 0 after it.
- **Cost.** While the files are invalid, up to one load a second. Not timed.
