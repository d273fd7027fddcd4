// Package credits measures how many credits one account can take from other shards, and what they do to its shard's own payments.
//
// No one machine can make so many real payments. So the other shards' outboxes are filled with made-up credits, at a fixed rate.
// From there on all is real but the sockets: links, three replicas with their logs and syncs, witnesses, checkpoints and sealing.
// They share one process, and so one collector.
//
//	go test ./internal/lab/credits -run '^$' -bench . -benchtime 45000000x -credits 1500000
package credits
