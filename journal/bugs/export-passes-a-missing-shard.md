# An export passed a place that lacked a whole shard

**Kind:** wrong answer. **State:** fixed. **Found by:** a reading of the code, and then on real processes.

**How it showed.** One shard's folder was removed from a place of the archive. A first export from there wrote the other shard's history, and exited with 0. So it did without a shard's last segments.

**Cause.** A gap shows only in the chain that leads to a later segment. A shard that has sealed nothing yet left the same archive as one whose segments were all gone.

**Fix.** Each upload ends by writing a head, a small object under `CLUSTER/heads` that names the segment. An export follows the chain back from the highest head or segment.
Earlier versions ignore heads, and their archives export as before: a shard is covered from the first segment that it archives in this one.
A place that loses a shard's last segments and their heads too is, byte for byte, a sound place of an earlier time.

**Test.** `TestAnExportRefusesAPlaceThatLacksAWholeShard` and `TestAnExportRefusesAShardThatEndsBelowItsHead`.

**Tried and dropped.** On paper: refusing a place that lacks a shard below its highest, which would refuse a sound one while a quiet shard has yet to seal. And one head for each shard, but an object is never replaced.

**Cost.** One more object for each segment and place.
