# A relay or coordinator lost its role without a replacement

- **Found by.** A model testing the core. A model testing the registry had the lead.
- **Symptom.** A holder beyond the target lost its role after an outage of 60 s, and never got it back.
- **Cause.** `RolePolicy` took any surplus for the second half of a replacement.
- **Fix.** It revokes the role of a lost relay or coordinator only after this leader has chosen its replacement. An even number of voters still shrinks, as their target says: three of three tolerate a failure, and three of four do not.
- **Test.** `RolePolicyTest`. Its case `LVV.` had demanded the revocation, which `RVV.` now does.
- **Script.** `core/role_revoked_without_replacement.py` exits with 0, also with `--control`.
- **Cost.** After an election in the middle of a replacement, the lost holder keeps its role too.
