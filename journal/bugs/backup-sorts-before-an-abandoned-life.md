# A cluster that was restored a second time could not be recovered to its last life

**Kind:** lost data. **State:** fixed. **Found by:** a tester who followed the documents, on real processes.

**How it showed.** A restored cluster ran, and was then emptied, restored and activated again, as the guide allows. It took payments and shipped them, and was lost.
`recover` said that one shard was from before a restore that another had been through. If every shard had a later backup in the first life, it chose that life, and so lost all of the second.

**Cause.** Backups sort by their id clock. A life's first was taken just after the entry that activates it, which still bears the clock from before. So it sorted before the abandoned life's later backups, until the next one was due, six hours on.

**Fix.** A shard takes no backup until its logged clock is in its life's generation, which it is from the next entry.

**Test.** `TestAClusterThatWasEmptiedAndRestoredAgainComesBackInItsLastLife`.
