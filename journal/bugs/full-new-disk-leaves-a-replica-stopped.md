# A replica whose new disk was full stays stopped

**Kind:** availability. **State:** open. **Found by:** a tester of [shared syncs](../one-log.md), on the rig of real power cuts.

**How it showed.** A server with four replicas was given a new disk, which was full as Pebble wrote one replica's first manifest. That replica stayed stopped after room was made, and asked for a restart. The other three went on.

**Cause.** Not traced. The ring plays no part. It was seen once, and did not come back in eleven more rounds.

**Test.** None in CI. `TestFullDisks` in [the rig](../../internal/lab/powercut/README.md) can meet it, with `POWERCUT_SHARDS=8`.
