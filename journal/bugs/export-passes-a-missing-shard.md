# An export passed a place that lacked a whole shard

**Kind:** wrong answer. **State:** open. **Found by:** a reading of the code, and then on real processes.

**How it showed.** One shard's folder was removed from a place of the archive. A first export from there wrote the other shard's history, and exited with 0.

**Cause.** A gap shows only in the chain that leads to a later segment. A shard that has sealed nothing yet leaves the same archive as one whose segments are all gone.

**Fix.** None yet. An export would have to ask the cluster how far each shard has archived, and it is promised not to touch it. One into a folder that has the shard already does fail, and `audit --full` reads every copy.

**Test.** `TestAnExportRefusesAPlaceThatLacksAWholeShard`, which is expected to fail.

**Tried and dropped.** On paper: refusing a place that lacks a shard below its highest. That would refuse a sound one while a quiet shard has yet to seal.
