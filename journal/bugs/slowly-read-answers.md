# Answers that were read slowly could hold gigabytes

**Kind:** security. **State:** fixed. **Found by:** testers, as a lead of the first search for bugs.

Lead L24, its second half.

**How it showed.** By reading. The test then had 600 answers to `Inspect` wait on one stream, each with 1,000 holders, and nothing counted their bytes.

**Cause.** An outbox stopped its stream from being read, but took the answers to all that was in flight already, whatever their size. Taking one batch in 10 s kept the stream alive.

**Fix.** Answers, invitations and outcomes in an outbox are in [the one account](../door-memory.md), by their size, and so is what the kernel has yet to take.
Notices are dropped well before the bound, so that a stranger cannot have a terminal's connection closed by inviting it.

**Test.** `TestSlowlyReadAnswersAreCountedByTheirSize`, and the drill's `slow-reader`.

**Cost.** A member that has over 64 MiB of answers waiting at one door loses a connection, and must ask again.
