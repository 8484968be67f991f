# An error showed the part of a password after `@`

- **Found by:** a model testing the follow-up fixes.
- **How it showed:** `jdbc:mariadb://HOST?user=reader&password=p@secret` was printed as `jdbc:mariadb://secret`.
- **Cause:** An earlier fix removed user information before the parameters, which matched up to the password's `@` in a URL without a path.
- **Fix:** Named parameters are removed first.
- **Test:** `DatabaseUrlTest.malformedUrlRevealsNoPassword`.
- **Script:** `password_after_at_sign_is_shown.py` exits with 0, also under `--control`.
- **Cost:** None.
