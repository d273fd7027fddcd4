# `recover --machines` dropped the advertised addresses

**Kind:** terminals cannot reach the new cluster. **State:** fixed. **Found by:** a reader of the code.

**How it showed.** Only by reading, and then in a unit test. With other machines, hosts or doors, the new servers advertised nothing, and their certificates did not name the balancer.

**Cause.** `Config.Successor` made its servers afresh, and kept only their folders.

**Fix.** A new server advertises what the old one with its door did, or else what all the old ones shared.

**Test.** `TestASuccessorOnOtherMachinesKeepsTheAdvertisedAddresses`.

**Cost.** A cluster that is recovered in another region advertises the old balancer's name, until `tollgate advertise` changes that.
