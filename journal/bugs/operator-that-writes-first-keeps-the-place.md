# After a takeover by an operator who is not root, the new cluster could not back up

**Kind:** broken promise. **State:** fixed. **Found by:** a tester of the backups.

**How it showed.** The mirror's folder had mode 2770, and the operator was in the servers' group. The activation made `revoked/` there, as the operator's. The servers shipped nothing, and `status` blamed the mount.

**Cause.** [The earlier fix](root-that-writes-first-keeps-the-place.md) gives folders away, which only root can do. New folders never let their group write.

**Fix.** In a place whose group may write, whoever is in that group gives it each new object, and lets it write to each new folder. So it does not matter who owns the place, or who writes first. Anyone outside the group leaves the modes alone, since changing one would clear its setgid bit.

**Test.** `TestServersCanUseWhatAnyoneWritesFirstInAGroupsPlace`, and `TestServersOutsideTheGroupLetItsFoldersPassItOn`.

**Cost.** That group can remove any new object, where before it could only rename the top folders. To prevent that, take away its right to write to the place. Servers that are outside the place's group still cannot use what an operator other than root has made there.
