# `format` refused the folders of servers that were started too early

**Kind:** other promise. **State:** fixed. **Found by:** a review before version 4, whose figures these are.

**How it showed.** A new cluster's servers were started before `format`. `status` then advised a format, and `format` refused, in 3 runs of 3. The way out was to stop them, empty those data folders and format. No message said so.

**Cause.** A server puts a blank replica in an empty folder, and `format` refused a folder with any replica.

**Fix.** `format` and `restore` take a stopped server's replica that has had no rows, no entry and no life, and has set nothing aside as damaged. That is no more than they do for an empty folder. A folder that has rows is refused without being opened.

**Test.** `TestServersThatWereStartedTooEarlyCanBeFormatted`.
