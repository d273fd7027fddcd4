# With one server silent, a short status called every server down

**Kind:** wrong answer. **State:** fixed. **Found by:** a tester of the operators' tools.

**How it showed.** `status --timeout 2s` said that none of eight was up, when seven had answered.

**Cause.** It threw its first answers away if they named further servers, and asked again once the silent one had used up the time.

**Fix.** Each server is asked once, as soon as any answer names it.

**Test.** `TestAShortStatusBlamesOnlyTheServerThatIsSilent` in `cmd/tollgate`.

**Cost.** None.
