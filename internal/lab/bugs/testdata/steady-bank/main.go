// Makes a bank's customers pay at a steady rate, into so many accounts. It is also a line to the first door with a round trip of 20 ms, on port 9000.
package main

import (
	"context"
	"log"
	"math/rand/v2"
	"net"
	"os"
	"strconv"
	"time"

	"github.com/tollgate-clearing/tollgate/client"
)

func main() {
	go line()
	rate, _ := strconv.Atoi(os.Args[1])
	payees, _ := strconv.Atoi(os.Args[2])
	tls, err := client.LoadCredentials("c/terminals/1.1")
	if err != nil {
		log.Fatal(err)
	}
	c, err := client.Dial(context.Background(), client.Config{Servers: []string{"127.0.0.1:7100"}, TLS: tls})
	if err != nil {
		log.Fatal(err)
	}
	for range time.Tick(10 * time.Millisecond) {
		batch := make([]client.Proposal, rate/100)
		for i := range batch {
			batch[i].Terms = client.Transfer(1000+rand.N(uint64(500)), 1500+rand.N(uint64(payees)), 1, "EUR")
		}
		c.NewIDs(batch)
		go c.PayAll(context.Background(), batch)
	}
}

func line() {
	l, err := net.Listen("tcp", "127.0.0.1:9000")
	for err == nil {
		var near, far net.Conn
		near, err = l.Accept()
		if err == nil {
			far, err = net.Dial("tcp", "127.0.0.1:7100")
		}
		if err == nil {
			go carry(near, far)
			go carry(far, near)
		}
	}
	log.Fatal(err)
}

func carry(from, to net.Conn) {
	type chunk struct {
		data []byte
		due  time.Time
	}
	queue := make(chan chunk, 1024)
	go func() {
		defer to.Close()
		for c := range queue {
			time.Sleep(time.Until(c.due))
			to.Write(c.data)
		}
	}()
	defer close(queue)
	for {
		data := make([]byte, 64<<10)
		n, err := from.Read(data)
		if err != nil {
			return
		}
		queue <- chunk{data[:n], time.Now().Add(10 * time.Millisecond)}
	}
}
