package beat

import (
	"os"
	"strconv"
	"strings"
	"time"
)

// These are for an experiment, which changes them while the cluster runs.
var (
	XLength, XApart, XLate, XGain, XA, XB, XC = 0, 0, 0, 25, 0, 0, 0
	XGrace                                    = 2000
	XQuiet                                    = 5000
	XFile                                     = os.Getenv("KNOBFILE")
)

func init() {
	if XFile == "" {
		return
	}
	masks := map[string]*Steps{"call": &Call, "log": &Log, "link": &Link, "settle": &Settle, "ans": &Answer, "del": &Deliver, "dr": &DoorReads, "mr": &MachineReads}
	numbers := map[string]*int{"T": &XLength, "apart": &XApart, "late": &XLate, "gain": &XGain, "grace": &XGrace, "quiet": &XQuiet, "a": &XA, "b": &XB, "c": &XC}
	go func() {
		for ; ; time.Sleep(time.Second - time.Duration(time.Now().UnixNano())%time.Second) {
			text, _ := os.ReadFile(XFile)
			for _, word := range strings.Fields(string(text)) {
				name, value, _ := strings.Cut(word, "=")
				if p := numbers[name]; p != nil {
					*p, _ = strconv.Atoi(value)
					continue
				}
				var s Steps
				for _, one := range strings.Split(value, ",") {
					n, _ := strconv.Atoi(strings.TrimPrefix(one, "/"))
					for i := range 32 {
						if one[0] == '/' && i%n == 0 || one[0] != '/' && i == n {
							s |= 1 << i
						}
					}
				}
				*masks[name] = s
			}
		}
	}()
}
