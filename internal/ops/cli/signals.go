package cli

import (
	"context"
	"os"
	"os/signal"
	"syscall"
	"time"

	"keelway.example/oncesig/internal/host/console"
)

// tidyWait is how long a command has to tidy up after a signal. One that takes longer is
// waiting for something that no context reaches, such as its standard input.
const tidyWait = 2 * time.Second

// catchSignals returns a context that the first SIGINT or SIGTERM cancels; a second ends the
// process. Call end when the command is over. After SIGINT it ends the process by that
// signal, since a shell leaves its loop only if the command died of it.
func catchSignals(patient bool) (ctx context.Context, end func()) {
	ctx, cancel := context.WithCancel(context.Background())
	signals, first := make(chan os.Signal, 1), make(chan os.Signal, 1)
	signal.Notify(signals, os.Interrupt, syscall.SIGTERM)
	go func() {
		caught, ok := <-signals
		signal.Stop(signals)
		cancel()
		if first <- caught; ok && !patient {
			time.Sleep(tidyWait)
			dieOf(caught)
		}
	}()
	return ctx, func() {
		signal.Stop(signals)
		close(signals)
		if caught := <-first; caught == os.Interrupt {
			console.Flush()
			dieOf(caught)
		}
	}
}

func dieOf(caught os.Signal) {
	number, _ := caught.(syscall.Signal)
	if syscall.Kill(os.Getpid(), number) == nil && !signal.Ignored(caught) {
		time.Sleep(time.Second) // another thread may take it
	}
	os.Exit(128 + int(number))
}
