# A payer's one no to a further capture was kept as a double vote

**Kind:** wrong answer. **State:** fixed. **Found by:** a tester of the scheme's rules.

**How it showed.** A payer voted no on a further capture that it was never asked about, and was listed in the evidence.

**Cause.** A further capture has its hold's yeses, and they passed for votes on it.

**Fix.** From version 3, a draw that committed as it was proposed has no cast yes but its proposer's. That needs no new field, so it holds for earlier captures too.

**Test.** The story `raises`.

**Cost.** A rule of version 3.
