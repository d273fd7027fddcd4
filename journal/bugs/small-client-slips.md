# Node's consent failed open on a time that is no number, and the command line slipped three times

**Kind:** other. **State:** fixed. **Found by:** a tester of the clients.

**How it showed.** A Node consent whose `captureWithinMs` was NaN let a stranger hold the money for 30 days. `vote ID yes --json` printed nothing when its wait ran out, nor did
any command with a mistake in its flags. `payment status --wait` exited with 0 for an aborted payment. `get` and `receipt get` exited with 1 when they could not print.

**Cause.** "Longer than NaN" is false. The commands each went round the printer, and mistakes in flags are found before there is one.

**Fix.** The consent asks whether the time is within the limit. The commands do as api.md says. `payment status` without `--wait` only shows a payment, and still exits with 0.

**Test.** "a consent whose time is no number allows no authorisation" in `sdk/node/test/offline.test.ts`, and `TestScriptsGetJSONAndTheDocumentedExitCodes`.

**Cost.** A script that runs `payment status --wait` under `set -e` now stops at an abort.
