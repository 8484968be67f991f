# Two more malformed URLs showed their password

- **Found by:** a model testing the fixes of the connectors.
- **How it showed:** Errors repeated a `password=` that follows a blank, and a part of a password with both `@` and `&` before the host.
- **Cause:** The redaction cut the URL only at `?`, `;` and `&`, and before it removed the user information.
- **Fix:** It removes that first, and also cuts at `password=`.
- **Test:** `DatabaseUrlTest.malformedUrlRevealsNoPassword`.
- **Script:** `url_without_jdbc_shows_password.py` exits with 0.
- **Cost:** None.
