# Among the last generations, a restored cluster could never let its terminals in

**Kind:** hang. **State:** fixed. **Found by:** a tester of the fix for last-generation-ruins-backups.

**How it showed.** A cluster was restored with `--generation 799`, and activated. `activate --revoked` was then refused, so every earlier terminal stayed out.

**Cause.** That step takes a generation too, and those after 799 were only for a cluster that awaits its first activation.

**Fix.** An activation that lets the terminals in may take one as well.

**Test.** `TestTerminalsCanBeLetInAmongTheLastGenerations`.

**Cost.** Whoever has the cluster's folder can spend the last generations with `--revoked`, one at a time.
