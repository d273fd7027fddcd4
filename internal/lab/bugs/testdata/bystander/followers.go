package main

import (
	"context"
	"fmt"
	"os"
	"time"
)

// followers: a hundred gateways each follow an idle feed with 1,000 calls, through one door. They are one member's or, in the control, a hundred members'.
func followers() {
	doors.Servers = doors.Servers[:1]
	doors.OnlyThese = true
	end := watch()
	following, stop := context.WithCancel(ctx)
	for g := 101; g <= 200; g++ {
		name := fmt.Sprint("1.", g)
		if os.Getenv("CONTROL") != "" {
			name = fmt.Sprint(g, ".1")
		}
		gateway := dial(name)
		go func() {
			time.Sleep(2 * time.Second) // until all have connected
			for range 1000 {
				go func() {
					for range gateway.Follow(following, "") {
					}
				}()
			}
		}()
	}
	time.Sleep(25 * time.Second)
	stop()
	wait, late := end()
	fmt.Println(wait.Milliseconds(), late.Milliseconds())
}
