# The systemd unit made documented folders read-only, and the image had no root certificates

**Kind:** hang. **State:** fixed. Lead L34. **Found by:** reading, in the first search for bugs.

**How it showed.** It was read, not run: neither file has ever been started. Under the unit, a folder archive and the second data folder of a restore could not be written.
In the image, no bucket's certificate could be verified. Either way nothing would be archived, and disks would fill.

**Cause.** `ProtectSystem=strict` leaves only the unit's own state folder writable. The image was built from `scratch`.

**Fix.** The unit has `ProtectSystem=full`, so it needs no list of folders that an operator must keep true. The image takes the build image's roots.

**Test.** `TestTheUnitLetsAServerWriteWhereThePagesSay` and `TestTheImageHasRootCertificates`. They read the files, and start neither.

**Cost.** Outside `/usr`, `/boot`, `/etc` and the homes, only the server's user limits where it writes.
