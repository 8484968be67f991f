# The console looked signed out and was not

- **Symptom:** After a failed page load, the sign-in form appeared while the token was stored. Its next user got the last one's unrun SQL.
- **Cause:** Every error of the first request led to the form, and only Sign out cleared the tab.
- **Fix:** Showing the form itself removes the token, the tab's state and the last user's URL. Any other failure says "You are still signed
  in", since signing out on a network error would discard an unsaved mapping.
- **With it:** "Edit as SQL" lost the version, and an edit that was undone lost the year. The link now belongs to the shown answer. An answer
  is dimmed once the page knows a later version.
- **Not covered:** The browser's history keeps the URLs of the queries that were run.
- **Tests:** `client.test.js` and `answers.test.js`.

Four smaller faults were fixed with it, each with a test: a conflict blamed "someone else" for the user's own Save whose response was lost,
the list of mappings kept an outage's error after a Save, a draft whose name was taken could not be renamed, and a click at a bar discarded a typed name.
