package main

import (
	"fmt"
	"os"
	"time"
)

// openings: a bystander pays until the file "opened" exists.
func openings() {
	end := watch()
	for range 1500 {
		if _, err := os.Stat("opened"); err == nil {
			break
		}
		time.Sleep(100 * time.Millisecond)
	}
	wait, late := end()
	fmt.Println(wait.Milliseconds(), late.Milliseconds())
}
