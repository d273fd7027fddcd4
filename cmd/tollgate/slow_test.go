package main

import "testing"

func TestAnOperatorSeesWhereAPaymentWaited(t *testing.T) {
	t.Parallel()
	_, sh := twoShardsWithAccounts(t)
	sh.play(`
$ for to in 2 3 4 5 6 7 8; do tollgate pay --as 1.1 --from 1 --to $to --amount 0.01 --currency EUR &>/dev/null; done
$ tollgate slow --for 0 | awk '$1 ~ /^(STAGE|queue|log|voters|leader)$/ { print $1, $2 }'
STAGE COUNT
queue 7
log 7
voters 0
leader 7
$ tollgate slow --for 0 | awk '$1 ~ /^(door|deliver|other_shard)$/ && $2 > 0 { print $1 }' | xargs
door deliver other_shard
$ tollgate slow --for 10ms --limit 1 --json
{"slowest":[{"id":"1.1:1:...","server":...,"wait_us":...,"stages_us":{...}...}],"stages":[{"stage":"door","count":0,"mean_ms":0,"p50_ms":0,"p99_ms":0},...]}
$ tollgate slow --as 1.1
tollgate: refused (not_permitted): ...
[exit 1]
`)
}
