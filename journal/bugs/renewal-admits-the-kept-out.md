# A renewal let in the terminals that a restore kept out

**Kind:** security. **State:** fixed. **Found by:** a tester of the fix for second-restore-admits-the-revoked.

**How it showed.** A till was revoked, and the disks were lost. The restored cluster kept it out, for want of a list. After `tollgate renew --terminals` it served the same key, with the new certificate.

**Cause.** A door goes by the generation in a certificate, and a renewal gave every inherited terminal the new cluster's.

**Fix.** A renewal keeps the generation in which its holder was enrolled.

**Test.** `TestARenewalDoesNotLetInThoseWhoAreKeptOut`.

**Cost.** A renewed terminal still counts as an earlier cluster's. So a server with an empty disk keeps it waiting, and a replaced server that was left running accepts it, as both did before the renewal.
