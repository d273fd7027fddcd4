# A repeated flag dropped its first value

**Kind:** wrong answer. **State:** fixed. **Found by:** a tester of the clients.

**How it showed.** `pay --file a --file b` paid only b, and exited with 0.

**Cause.** pflag keeps a flag's last value.

**Fix.** A second, different `--file`, `--to`, `--amount`, `--voter`, `--revoked` or payer's `--from` is refused wherever the flag is no list.

**Test.** `TestASlipOnTheCommandLineMovesNoMoney` in `cmd/tollgate`.

**Tried and dropped.** Refusing every repeated flag. The transcripts showed that scripts override their own `--as` and `--currency`.

**Cost.** None.
