// Command ci runs the checks side by side, each in a lane: its own cores, network and temporary folder.
// Start it with .ci/run, which installs what it needs and holds the checks that are shell commands.
package main

import (
	"context"
	"errors"
	"flag"
	"fmt"
	"os"
	"os/signal"
	"syscall"
)

const usage = `usage: .ci/run [FLAG...] [WHAT...]

WHAT is a step (race), a job as -plan names it (race:client), one test (race:client:TestName), deep, or quick.
With none, it runs every step that is not deep.

`

var (
	showPlan  = flag.Int("plan", 0, "run nothing, but show when each job would run on so many `cores`")
	showTests = flag.Bool("list", false, "run nothing, but list the tests")
	times     = flag.Int("times", 1, "run each chosen job so many times")
	logs      = flag.String("logs", "", "keep the logs in this `folder`, and not in a new temporary one")
)

func main() {
	flag.Usage = func() {
		fmt.Fprint(os.Stderr, usage)
		flag.PrintDefaults()
	}
	flag.Parse()
	if err := run(); err != nil {
		fmt.Println("==", err)
		os.Exit(1)
	}
}

func run() error {
	past, err := readDurations(durationsFile)
	if err != nil {
		return err
	}
	all, err := plan(past)
	if err != nil {
		return err
	}
	jobs, err := choose(all, flag.Args(), *times)
	if err != nil {
		return err
	}
	if *showTests {
		printTests(jobs)
		return nil
	}
	if *showPlan > 0 {
		printPlan(jobs, *showPlan)
		return nil
	}
	m, err := newMachine(*logs)
	if err != nil {
		return err
	}
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	defer stop()
	go m.probe.watch(ctx, m.sync)
	fmt.Printf("== %d jobs on %d cores, with their logs in %s\n", len(jobs), len(m.cores), m.logs)
	results := runAll(ctx, jobs, m.cores, m.run, printResult)
	return errors.Join(summarise(results, m.logs), ctx.Err())
}
