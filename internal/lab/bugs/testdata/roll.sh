# shellcheck shell=bash disable=SC2154 # lib.sh and the caller set the variables
# Sourced with $old set to an earlier release's program. Its servers are replaced one at a time, by CHANGELOG.md's steps, while its own command line pays without a pause.
# One goes back before the upgrade is finished. Every payment must commit, once.
start() { "$1" server --bundle "c/servers/$2" 2>>"server$2.log" & pid[$2]=$!; }
replace() {
	kill "${pid[$2]}"
	wait "${pid[$2]}"
	start "$1" "$2"
	local end=$((SECONDS + 90))
	until ready && grep -q '6 of 6 servers are up' status.log && ! grep -q rejoining status.log; do
		((SECONDS < end)) || present "server $2 did not come back: $(tail -1 "server$2.log")"
	done
	sleep 1
}
must "$old" init --dir c --shards 2 --machines 6
for n in {1..6}; do
	must "$old" format --bundle "c/servers/$n"
	start "$old" "$n"
done
ready || broken "no leader"
must "$old" enrol 1.1-4 --gateway --dir c
must "$old" account open 1 --count 4 --owner 1 --currency EUR --balance 1000.00
must "$old" account open 9 --owner 2 --currency EUR
tills=()
for n in {1..4}; do
	while [ ! -e stop ]; do
		"$old" pay --as "1.$n" --from "$n" --to 9 --amount 0.01 --currency EUR --vote-timeout 2m --timeout 2m >>paid 2>/dev/null || echo "exit $?" >>failed
	done &
	tills+=($!)
done
for n in 1 2 4; do replace "$tg" $n; done
replace "$old" 1
for n in 1 3 5 6; do replace "$tg" $n; done
"$tg" upgrade finish --timeout 1m || present "the upgrade did not finish"
replace "$tg" 2
touch stop
wait "${tills[@]}"
[ ! -e failed ] || present "$(wc -l <failed) payments failed"
"$tg" audit --full --timeout 1m || present "the audit failed"
must "$old" account show 9 --json
(($(jq .balance last.log) == $(grep -c ^committed paid))) || present "$(grep -c ^committed paid) payments of a cent paid $(jq .balance last.log)"
gone "all $(wc -l <paid) payments committed once"
