# `LIKE ? ESCAPE ?` was refused before AND or OR

- **Found by:** a model testing answers.
- **How it showed:** 400, "'AND' is not a value function".
- **Cause:** JSqlParser reads the rest of the condition as the escape character.
- **Fix:** `TokenScreen` passes the parameter as a marked part of the pattern, which keeps the parameters' order and the operators' precedence.
- **Test:** The case `escape_parameter`.
- **Script:** `answers/escape_parameter_before_and_is_refused.py` exits with 0, with and without `--control`.
- **Cost:** None.
