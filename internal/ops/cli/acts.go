package cli

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"math"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/spf13/cobra"

	"github.com/tollgate-clearing/tollgate/client"
)

// An act is one call, and where it is recorded.
type act struct {
	client.Act
	// Shards have a record of it. The number and the time are those of the earliest.
	Shards []int `json:"shards"`
}

func actsCommand() *cobra.Command {
	var latest uint64
	cmd := connected(&cobra.Command{
		Use:   "acts",
		Short: "List what operators have done, and members' changes",
		Long: `List, oldest first, every call of an operator's that was carried out, and the changes
that members have made to delegates, guards, daily limits and confinements. There can be any number of those,
so only the latest are shown unless --member-changes asks for more. No act of an operator's is left out.`,
		Example: "  tollgate acts\n  tollgate acts --member-changes 0 --json",
		Args:    cobra.NoArgs,
	}, func(r *run) error {
		status, err := r.clusterStatus()
		if err != nil {
			return err
		}
		if status.Shards == 0 {
			return errNoServer
		}
		acts, incomplete := r.readActs(status.Shards, latest)
		return cmp.Or(incomplete, printRows(r, acts, "WHEN\tWHO\tWHAT\tDETAILS", func(a *act) string {
			return timestamp(a.At) + "\t" + describeAct(a.Act)
		}))
	})
	cmd.Flags().Uint64Var(&latest, "member-changes", 100, "how many of the members' latest changes to show from each shard")
	return cmd
}

func describeAct(a client.Act) string {
	var details []string
	for _, name := range slices.Sorted(maps.Keys(a.Details)) {
		details = append(details, name+"="+a.Details[name])
	}
	return fmt.Sprintf("%s\t%s\t%s", a.Caller, a.Kind, strings.Join(details, " "))
}

// readActs joins the records of the shards that answer, and names those that do not.
func (r *run) readActs(shards int, memberChanges uint64) ([]*act, error) {
	records, errs := make([][]client.Act, shards), make([]error, shards)
	var group sync.WaitGroup
	for shard := range shards {
		group.Go(func() {
			byOperators, err := r.latestActs(shard, client.ByOperators, math.MaxUint64)
			var byMembers []client.Act
			if err == nil {
				byMembers, err = r.latestActs(shard, client.ByMembers, memberChanges)
			}
			if err != nil {
				errs[shard] = fmt.Errorf("shard %d is left out: %w", shard, err)
			}
			records[shard] = append(byOperators, byMembers...)
		})
	}
	group.Wait()
	return mergeActs(records), errors.Join(errs...)
}

// latestActs reads the end of a list, as it was when the reading began.
func (r *run) latestActs(shard int, list client.ActList, most uint64) (acts []client.Act, _ error) {
	read := func(after uint64) (client.ActPage, error) {
		ctx, cancel := context.WithTimeout(r.cmd.Context(), r.timeout) // for each page, since a record may be long
		defer cancel()
		return r.Acts(ctx, uint32(shard), list, after)
	}
	end, err := read(math.MaxUint64)
	if err != nil {
		return nil, err
	}
	after := end.Count - min(most, end.Count)
	if after > 0 && most > 0 {
		r.note("shard %d has %d earlier changes by members: to see them, raise --member-changes", shard, after)
	}
	for cursor := after; after < end.Count; {
		page, err := read(cursor)
		if err != nil {
			return acts, err
		}
		if len(page.Acts) == 0 && page.Count >= end.Count { // all are from before its birth, and its parent lists those
			break
		}
		if len(page.Acts) == 0 {
			return acts, fmt.Errorf("its record now ends at act %d of %d: was the cluster restored?", page.Count, end.Count)
		}
		acts = append(acts, page.Acts...)
		after = page.Acts[len(page.Acts)-1].Number
		cursor = page.Cursor
	}
	return acts, nil
}

// oneCallWithin is how far apart two shards' records may be, and still be listed as one call and not as a call and its repeat.
const oneCallWithin = time.Minute

// mergeActs makes one act of a call that went to several shards. Like calls on one shard stay apart.
func mergeActs(records [][]client.Act) (acts []*act) {
	var all []*act
	for shard, record := range records {
		for _, a := range record {
			all = append(all, &act{Act: a, Shards: []int{shard}})
		}
	}
	slices.SortStableFunc(all, func(a, b *act) int { return a.At.Compare(b.At) })
	alike := map[string][]*act{} // the recent ones, newest first
	for _, a := range all {
		words, shard := describeAct(a.Act), a.Shards[0]
		recent := slices.DeleteFunc(alike[words], func(earlier *act) bool { return a.At.Sub(earlier.At) > oneCallWithin })
		if i := slices.IndexFunc(recent, func(earlier *act) bool { return !slices.Contains(earlier.Shards, shard) }); i >= 0 {
			recent[i].Shards = append(recent[i].Shards, shard)
			slices.Sort(recent[i].Shards)
		} else {
			recent = slices.Insert(recent, 0, a)
			acts = append(acts, a)
		}
		alike[words] = recent
	}
	return acts
}
