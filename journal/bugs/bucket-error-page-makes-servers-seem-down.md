# A bucket's error page made `status` call sound servers down

**Kind:** wrong answer. **State:** fixed. **Found by:** a tester of the backups.

**How it showed.** The store's gateway answered 503 with a page in Latin-1. `status` showed the leaders as down, while payments committed.

**Cause.** The S3 client quotes the page's bytes. They reached a health problem, and protobuf refuses a whole answer that has invalid UTF-8.

**Fix.** Every error of a place becomes one short line of printable UTF-8 as it leaves package archive. `Describe` also makes each health problem valid, whatever it quotes.

**Test.** `TestAnErrorQuotesAPageAsOneShortLineOfUTF8`.

**Cost.** An error keeps 1,024 bytes of the place's words.
