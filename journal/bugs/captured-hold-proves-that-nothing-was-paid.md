# The receipt of a hold that was charged "proved that nothing was paid"

**Kind:** wrong answer. **State:** fixed. **Found by:** a tester of holds and receipts.

**How it showed.** A shop held 50.00, took 49.00 with `hold capture`, and voided the rest. The customer knew only the hold's id. Its receipt "proves that nothing was paid", its status said "no money moved", and no field differed from those of an untouched hold.

**Cause.** Captures in parts have ids of their own, and the hold then aborts. The total that they took was dropped when the hold left memory.

**Fix.** From version 4, the record of a hold or a reservation that aborts keeps that total, with the captures of the holds that it replaced. It is `drawn` in the detail, and so is signed in the receipt. The command line asks for the detail after any abort, and the console shows it.
A hold that ended earlier has no total. So of any hold with none, and of a payment whose detail could not be read, the commands say only that nothing moved "under this id".

**Test.** `TestAHoldThatHasAbortedSaysWhatWasDrawnOnIt` and `TestNoAnswerDeniesWhatWasCapturedOfAHold`.

**Tried and dropped.** On paper: only qualifying the two sentences, which still lets either party disown the charge. And putting the total in `captured`, which a program that adds those up would count twice.

**Cost.** A field in the API, a number in each aborted hold's row, and a byte in each detail between servers. A command that meets an abort makes one more read, and waits up to 2 s for it.
