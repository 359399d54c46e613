package command

import (
	"fmt"
	"io"
	"sync"
	"time"
)

// progressEvery leaves a quick command silent, and suits a log as well as a terminal.
const progressEvery = 2 * time.Second

// Progress returns a function that now and then prints how far a long command has come. It is safe for concurrent use.
func Progress(out io.Writer) func(doing string, done, total int) {
	var mu sync.Mutex
	shown := time.Now()
	return func(doing string, done, total int) {
		mu.Lock()
		defer mu.Unlock()
		if time.Since(shown) >= progressEvery {
			shown = time.Now()
			fmt.Fprintf(out, "%s: %d of %d\n", doing, done, total)
		}
	}
}
