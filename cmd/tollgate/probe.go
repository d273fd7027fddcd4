package main

import (
	"fmt"
	"os"
	"runtime"
	"runtime/pprof"
	"time"
)

func init() {
	dir := os.Getenv("PROBE_DIR")
	if dir == "" {
		return
	}
	runtime.SetMutexProfileFraction(20)
	go func() {
		for now := range time.Tick(2 * time.Second) {
			for name, path := range map[string]string{"goroutine": fmt.Sprint(dir, "/g-", now.Unix(), "-", os.Getpid()), "mutex": fmt.Sprint(dir, "/m-", os.Getpid())} {
				tmp := fmt.Sprint(dir, "/t", os.Getpid())
				f, _ := os.Create(tmp)
				pprof.Lookup(name).WriteTo(f, 0)
				f.Close()
				os.Rename(tmp, path)
			}
		}
	}()
}
