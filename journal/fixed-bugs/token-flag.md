# `TOLLGATE_TOKEN_FILE` overrode `--token`

Subject: Operations

- **Outcome:** Fixed.
- **Test:** `a_token_in_a_flag_overrides_those_of_the_environment`.
- **Cost:** Giving both `--token` and `--token-file` is now an error.

## How it showed

In an operator's shell, a command that was given a payer's token acted as the admin.

## The cause

A file always won over a token, whether each came from a flag or from the environment.

## The fix

Either flag overrides both variables. Between the variables the file still wins, as in the Python client.

## Review

An independent reviewer read the change, and found no command that reads the token's flags or variables by another way.
