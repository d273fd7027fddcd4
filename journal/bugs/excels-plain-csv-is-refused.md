# Excel's plain CSV was refused, with the wrong reason

**Kind:** a misleading refusal. **State:** fixed. **Found by:** a tester of payrolls.

**How it showed.** A file in Windows-1252 with `1 500,00` or `Gehalt März` was refused as "not an amount", or for "a character that cannot be printed".

**Cause.** Only a file with a byte-order mark is decoded, and no cell was checked for being UTF-8.

**Fix.** A cell that is used and is not UTF-8 is refused for that, with "save the file as CSV UTF-8". Ignored columns may be in any code page. None is guessed, since a wrong guess would garble references.

**Test.** `TestAColumnIsUsedForWhatItIsOrRefusedByName`.

**Cost.** None.
