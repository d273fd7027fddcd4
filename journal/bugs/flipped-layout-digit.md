# One flipped digit in a folder's label stopped its server for good

**Kind:** hang. **State:** fixed. Lead L33. **Found by:** testers, as a lead of the first search for bugs.

**How it showed.** A bit flipped in the layout's number in `label.json`. The server said "run the release that wrote it" at every start, where other damage is set aside and mended.

**Cause.** The label's checksum did not depend on the layout, so damage could not be told from another release's folder.

**Fix.** It now differs with each layout, and is unchanged for this one. This server's label, with this layout's checksum and another digit, is damage.

**Test.** `TestDamageIsSetAside`, "a bit of the layout". `TestAnotherFormatIsRefused` is unchanged.

**Cost.** None.
