# A wrong clock changed a closed period's closing balances

**Kind:** wrong answer (P143). **State:** fixed. **Found by:** a tester of the clients, by reading.

**How it showed.** One shard's clock was ten minutes ahead. Accounts that were opened on the other after a period had been settled appeared in its report, with their opening balances.

**Cause.** An opening balance is in no period, so both clients compared its date with the latest date at which any shard had closed.

**Fix.** A settlement gives `last_postings`: the number of each shard's last posting when it settled the period. The clients go by that. Only a door of the second release leaves them with the date.

**Test.** `TestAReportPlacesAnOpeningBalanceByItsNumberWhateverTheClocksSaid` in `client`, its twin in Node, and `TestASettlementGivesTheNumberOfEachShardsLastPostingInAnyLife`.

**Cost.** One field in the API. An account that is opened in the moment between a close and its settling counts in that period. The drill `business-day` went by the date, and failed on such an account. In that moment alone it now goes by the number.
